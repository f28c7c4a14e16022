# Final check of the promises under overload

A model tester that wrote none of the code recorded clients' requests and answers on real processes, and checked the record with
checkers that are not the product's. **It found no broken promise in 21 runs**, with 1,411,474 sends in Go and 13,110 in TypeScript.
The Go checker detected 17 of 17 mutations of one record. Each run had 55 to 80 s of load on 2 to 5 ledgers, on one shared machine.

The last commit is b4875da7. Its product code is that of 20897f6b, as is that of d9de0b95.

## Runs

CPU overload puts all nodes on one or two cores, with busy loops. Disk overload limits all disks of a ledger to 0.15 to 1 MB/s.

| Commit | Faults and load | Sends | Verdict |
|---|---|---|---|
| e56fcb23 | Random kills, pauses, cuts, slow links, damaged disks and wrong clocks | 39,341 | Pass |
| e56fcb23 | Ledger and link rate limits, drains, leader faults | 33,240 | Pass |
| e56fcb23 | Disk overload, leader faults, `RefuseWhenOverloaded` | 91,547 | Pass |
| e56fcb23 | CPU overload on one core, leader faults | 136,740 | Pass |
| e56fcb23 | Disk overload, kills, cuts, registry changes, `RefuseWhenFull` | 85,055 | Pass |
| e56fcb23 | CPU overload, drains, kills, `RefuseWhenOverloaded` | 291,039 | Pass |
| e56fcb23 | Slow links, wrong clocks and leader faults in groups of 5 and 7 | 21,628 | Pass |
| e56fcb23 | Five ledgers, rate limits, paused ledgers, disk overload, kills | 67,852 | Pass |
| e56fcb23 | Disk overload with large payloads, kills, lost disks | 74,544 | Pass |
| e56fcb23 | TypeScript: CPU and disk overload, leader faults. No send failed | 7,091 | Pass |
| 20897f6b | Partly pinned ordered channels, halted links, outages; one of 2 runs with `early_bytes` of 1 MiB | 59,168 | Pass |
| 20897f6b | The same with `early_bytes` of 1 MiB, under CPU and disk overload | 143,642 | Pass |
| 20897f6b | Both hubs fail while a direct path works | 21,758 | Pass |
| 20897f6b | Rolling restarts under disk overload | 68,899 | Pass |
| 20897f6b | Restarts of the whole network, with lost disks | 90,107 | Pass |
| d9de0b95 | TypeScript: rate limits, kills, cuts, outages | 6,019 | Pass |
| d9de0b95 | Random faults with registry changes | 45,896 | Pass |
| d9de0b95 | Three restores from backups, which lose final blocks | 29,676 | Pass, on the safety rules only |
| b4875da7 | Random faults, registry changes, partly pinned channels | 22,170 | Pass |
| b4875da7 | CPU and disk overload, drains, leader faults, `RefuseWhenOverloaded` | 89,172 | Pass |

Except after the restores, every saved message had its outcome within 67 s of the end of the load.

**Delays under CPU overload were long.** In three runs the p99 from saved to read in the inbox was 76 to 97 s, and 3,479 to 4,718
messages with short timeouts expired. One of them used `RefuseWhenOverloaded`, and still had a median of 21 s. These runs had other faults and no
control, so they are no measurement of the limiter. The checker sets no bound on delays.

## Reproduction scripts

The 25 scripts of earlier finds on limits, failover, channels and answers pass: 25 of 25 on e56fcb23, and 25 of 25 on 20897f6b.
None needed a repeat.

## Not checked

- Full size, several machines, long runs, the 10-minute window, and targets for latency.
- Power loss, real clock slews, and the slow oscillator that 904da124 allows for.
- Mixed releases, upgrades, forced recovery, forged evidence, access control and the archive.
- Whether a pinned message took its path, and the open bugs that the README lists.

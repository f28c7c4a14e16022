# Results of the scenarios on earlier builds

These figures were in `docs/internals/scenarios.md`. None describes the current code.

## Release 2c549c8

The script of that time ran one fault beside `bench`: 60 ledgers on one 32-core machine, a 15 s challenge window, 30,000 messages/s for 40 s, and the fault after 15 s.

Times are the p99 of the overhead. A message is *affected* if its path includes the faulty ledger during the fault.
Each figure is one run as root, with a build of release 2c549c8, so expect the range of the other figures. The second machine's
disk saturates. No run broke a promise or forwarded a packet twice.

| Scenario | Load or fault | First machine | Second machine | Target |
|---|---|---|---|---|
| `leader-kill` | Each hub's leader is killed | Affected: 251 ms, maximum 471 ms | 1.3 s, maximum 2.6 s | 2 s, maximum 5 s |
| `hub-outage` | `hub-a` is down for 30 s of 75 s | Affected: 31 s. Unaffected: 398 ms | 42 s; 384 ms | Drained in 30 s; 250 ms |
| `storm` | 60,000 repeated and forged packets/s at the hubs | | Affected: 408 ms | 500 ms |
| `overload`, `RATE=55000 DURATION=25` | 128,000 messages/s | | 19% refused; all others executed, with a p50 of 29 s | No loss |
| `large-payloads` | 100 more messages/s of 128 KiB | Other traffic: 700 ms | 22 s | No starvation |
| `busy-source` | 15,000 more messages/s from one source | Other traffic: 217 ms | 609 ms | No starvation |
| `generated` | A generated topology and flows | 223 ms | | 250 ms |
| `one-destination` | All messages go to one ledger | | 207 ms | 250 ms |
| `ordered-fan-out` | One source, all ordered | 210 ms | | 250 ms |
| `optimistic` | 80% cross an optimistic link | | 227 ms | 1 s |
| `four-hops` | 80% take four hops | 274 ms | 6.5 s, with an incomplete audit | 250 ms |
| `promises` | The promise checker under 19 random faults | Clean, 1,201,190 messages | | Clean |
| `reads` | 50 samples/s of `status` and `proof`, and explorer requests | At the sustained peak | | 50 ms; 1 s |

After a hub's return, the catch-up uses all CPU for about 25 s, which delays the unaffected traffic too. With the real window and a full backlog, the p90 overhead
was normal again 42 s after the return, and the p99 after 48 s. Links are FIFO, so all traffic through a late hub waits. One replica then reached an RSS of 540 MiB.

## Commit e47890b, which was not released

Times are the p99 of the overhead. **Bold** figures miss their target.

### Workloads

Three runs each on the reference network and a fresh 32-core machine, as an ordinary user, at 5cb8165. They are short: 10 s after the warm-up instead of 45 s, or a burst's 20 s.
Every audit was clean, with no retry or refusal.

| Scenario | Seed 11, ms | Seed 12 | Seed 13 | Target |
|---|---|---|---|---|
| `four-hops` | **261** | 182 | 200 | 250 |
| `through-hubs` | 179 | 173 | 168 | 250 |
| `ordered-fan-out` | 198 | **253** | 171 | 250 |
| `large-payloads` | 182 | 182 | 170 | 250 |
| `burst` | **5,229** | 272 | 227 | 500 |
| `burst-to-one` | 214 | 203 | 183 | 500 |

In the slow burst, the slowest messages waited 2.5 s on one link out of a hub, and 2.2 s for their predecessors.

### Faults, overload and neighbours

These are single runs unless a row has several figures, with a 5 s window, on development builds before that commit. The reference network ran on 32 cores.
Rows with 7 or 14 ledgers are reduced in size, mostly on 8 cores, and do not show that the reference network meets a target.

| Scenario | Network | Result |
|---|---|---|
| `transit-outage` | Reference | New messages 182 ms. **Drained in 8.4 s**, against about 3 s |
| `destination-outage` | 7 ledgers | New messages 159 ms. Drained in 2.6 s |
| `hub-outage` | Reference, with 11% of the CPU stolen | **Other paths 42 s, new messages 27 s, drained in 43 s, 12 unfinished** 45 s after the load |
| | 14 ledgers, 7,500/s | Other paths 151 ms, new messages 184 ms, drained in 14.4 s |
| | 7 ledgers, 20,000/s | **Other paths 1.1 s**, new messages 601 ms, drained in 10.3 s |
| `ordered-catch-up` | Reference, with `early_bytes` at 256 MiB | **213,002 unfinished** 45 s after the load; **606 MiB** |
| `leader-kill` | 7 ledgers, 10,000/s | 179; 164; 800 ms |
| `leader-pause` | The same | 657; 553; **1,433 ms** |
| `leader-partition` | The same | 782; 521; **2,081 ms** |
| `storm` | 14 ledgers, 7,500/s | 139 ms |
| `overload-cpu` | Reference, for 35 s | Accepted messages **6.7; 9.8; 16.7 s**. First refusal after **3.2 to 3.9 s**. **Still refusing** afterwards |
| | 14 ledgers | Accepted **3.4 s**, throughput **78%**, first refusal **6.5 s**, afterwards **686 ms** |
| `overload-disk` | 14 ledgers | Accepted **12.4 s**, throughput **75%**, first refusal **2.9 s**. **Still refusing** afterwards |
| `overload-hub` | 14 ledgers, for 40 s | Accepted 2.0 s, throughput 92%, first refusal **2.7 s**, afterwards **251 ms** |
| `neighbour-rate-limit` | Reduced | 155 ms |
| `neighbour-link` | Reduced | **1.8 s** |
| `neighbour-hub` | 14 ledgers | **920 and 1,117 ms** |
| `neighbour-bulk` | 14 ledgers | **680 and 1,392 ms** |
| `neighbour-stalled-channels` | 7 ledgers | **3.8; 4.1; 4.6 s** |

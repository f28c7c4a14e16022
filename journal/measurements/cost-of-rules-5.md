# What the fixes of rules version 5 cost

**Method.** `scripts/benchmark.sh 30000 40s 15s --warmup 5s --no-wait-settled` on 32 otherwise idle cores. 26418dbd (before the fixes) and 230e26ef ran alternately, three times each. Every audit was clean.

| | 26418dbd | 230e26ef |
|---|---|---|
| Overhead, p50 | 181, 106, 88 ms | 111, 106, 116 ms |
| Overhead, p99 | 2,245, 215, 185 ms | 341, 400, 2,769 ms |
| CPU per message under load | 602, 544, 511 µs | 544, 550, 533 µs |
| Disk writes per message | 10.2, 11.1, 11.3 KB | 11.0, 11.1, 11.0 KB |

**Result.** The median p99 rose from 215 to 400 ms. CPU and disk writes did not change beyond the noise. Each commit had one run with a p99 above 2 s; that of 26418dbd was the first run on the machine. Neither has an established cause.

**Suspects, not measured.** A replica now stores a block's commit before it applies the block, and each synced append is padded to 4 KiB.

**Not covered.** Later changes, among them the committee's certificate (198 more bytes per batch) and one more read of the raw clock per millisecond. The figures in the manual are those of e99decd0.

## The cause of the longer tail

A replica wrote a block's commit 20 ms before its finality, plus twice the duration of the last write. Before the fixes, the only write had 210 ms. So any write that was 20 ms slower than usual delayed the block, on the leader and on each signer.
In virtual time, with writes of up to 120 ms for 100 ms of every 730, blocks were applied up to 99 ms late with finality delays of 400, 800 and 1,500 ms (`TestSlowLogWriteDelaysNoBlock`).

The write now starts 170 ms before finality, when every replica knows the commit, and that test has no late block. A replica still applies nothing before the write has ended.
The fix had also halved the entries, so that the next append would come first. They have their full span again: an entry costs a destination one certificate per upstream sender, and a write without entries one page.

| One run each, 40 s with a 5 s window | p99; p99.9, ms | Worst second, ms | `apply` of the slowest 1%, ms | CPU, µs | Flushes/s |
|---|---|---|---|---|---|
| 54749450 | 172; 200 | 191 | 7 | 560 | 1,067 |
| 20 ms before finality | 182; 240 | 243 | 27 | 559 | 1,088 |
| 170 ms before finality | 179; 231 | 268 | 8 | 567 | 1,273 |

That machine's disk was fast, with 0.3 to 0.7 ms per write, so the runs show the stage but not the 400 ms. That those had the same cause is an inference.
**The longer lead did not end the regression:** two of three [later runs](one-large-machine.md#result) of 60 s had 449 and 499 ms, mostly in `apply` at the hubs.

| Other suspect | Measured |
|---|---|
| Padding to 4 KiB | No more bytes: 10.7 KB per message before, and 10.8 after. A write was whole pages already |
| The committee's certificate | About 90 B of disk per message [calculated], and no signature check on a replica |
| The raw clock | All reads of the monotonic clock have 0.9% of the CPU of 12 ledgers |

## The fixes after 4201d2d8

**They cost no latency or CPU that three runs can show, and about 2% more disk writes.** The commits alternated on 32 cores, with `scripts/benchmark.sh 30000 60s 15s --warmup 5s --no-wait-settled`, after one shorter run of 4201d2d8. Every audit was clean.

| Commit | p50; p99; p99.9, ms | CPU under load, µs | Disk, B | I/O wait; stolen, % |
|---|---|---|---|---|
| 4201d2d8 | 90; 193; 281 | 611 | 11,636 | 10.7; 0.2 |
| c09ed6a0 | 82; 209; 428 | 591 | 11,859 | 1.7; 1.4 |
| 4201d2d8 | 86; 161; 202 | 562 | 11,623 | 10.7; 0.1 |
| c09ed6a0 | 80; 152; 187 | 577 | 11,884 | 2.8; 0.9 |
| 4201d2d8 | 83; 272; 513 | 561 | 11,687 | 2.5; 0.2 |
| c09ed6a0 | 83; 207; 440 | 565 | 11,730 | 4.3; 0.4 |

The bytes are probably the padding of data files and the certificates in optimistic batches, which were not measured apart. The [stalls on a slow disk](one-large-machine.md) had no fix.

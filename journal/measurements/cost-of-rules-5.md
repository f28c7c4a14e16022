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

# The cost of all fixes since 54749450

The commits alternated on 32 EPYC cores, as root, with `scripts/benchmark.sh 30000 60s 15s --warmup 5s --no-wait-settled`. Later commits changed only the TypeScript SDK, tests and documents.

## Against 54749450

**The median is lower in two pairs of three, the CPU 3 to 12% higher, and the tail worse on a machine without stolen time.** The first pair warmed the machine. Every audit was clean.

| Commit | p50; p99; p99.9, ms | CPU under load, µs | Disk, B | I/O wait; stolen, % | Generator's lag at p99, ms |
|---|---|---|---|---|---|
| (54749450) | 105; 206; 257 | 584 | 11,070 | 8.8; 3.8 | 34 |
| (756acdc2) | 87; 162; 191 | 566 | 11,644 | 10.6; 0.5 | 16 |
| 54749450 | 91; 184; 251 | 528 | 11,324 | 10.4; 1.6 | 12 |
| 756acdc2 | 100; **885**; 1,080 | 590 | 11,667 | 4.2; 4.0 | 582 |
| 54749450 | 93; 411; 580 | 521 | 11,274 | 2.0; 4.0 | 235 |
| 756acdc2 | 83; **654**; 1,094 | 535 | 11,747 | 4.7; 0.1 | 13 |
| 54749450 | 116; 1,419; 1,669 | 507 | 10,793 | 2.4; 10.8 | 1,122 |
| 756acdc2 | 84; **541**; 854 | 538 | 11,721 | 3.4; 0.1 | 15 |

The three runs whose generator lagged by over 200 ms measure the host's other tenants. The runs with 654 and 541 ms have no such excuse. They resemble [the hubs' stalls](one-large-machine.md), but their stages were not recorded.

## Against e2c397d6

**The last fixes cost nothing that three runs can show.** This series had no warm-up pair, and every audit was clean. 649f393e has the same Go programs as 756acdc2, so their p99 ranges from 162 to 654 ms with under 1% of stolen time.

| Commit | p50; p99; p99.9, ms | CPU under load, µs | Disk, B | I/O wait; stolen, % |
|---|---|---|---|---|
| e2c397d6 | 91; 216; 351 | 642 | 11,699 | 1.4; 0.5 |
| 649f393e | 83; 162; 273 | 577 | 11,726 | 5.0; 0.2 |
| e2c397d6 | 89; 259; 382 | 614 | 11,810 | 5.9; 1.3 |
| 649f393e | 83; 255; 530 | 602 | 11,803 | 4.6; 0.3 |
| e2c397d6 | 82; 587; 963 | 581 | 11,862 | 6.0; 0.1 |
| 649f393e | 84; 207; 413 | 599 | 11,902 | 4.8; 0.6 |

## Against the baseline

These runs had `--drain-timeout 60s` too, and no warm-up pair. b7f1e5f6 differs from 756acdc2 only in `up` and `health`.

| Commit | p50; p99, ms | Cores under load | Disk, B | I/O wait; stolen, % | Generator's lag at p99, ms | Unfinished |
|---|---|---|---|---|---|---|
| df89c70 | 40,272; 62,259 | 20.0 | 35,683 | | 25,166 | 24 |
| b7f1e5f6 | 86; 378 | 15.8 | 11,739 | 6.6; 0.1 | 20 | 0 |
| df89c70 | 3,611; 36,635 | 18.1 | 33,068 | | 266 | 11 |
| b7f1e5f6 | 124; **9,101** | 17.4 | 11,511 | 5.7; 8.2 | 684 | 0 |
| df89c70 | 3,455; 28,770 | 18.1 | 33,842 | | 115 | 5 |
| b7f1e5f6 | 115; **3,531** | 16.7 | 11,538 | 8.1; 5.1 | 283 | 0 |

The audits of b7f1e5f6 were clean. Those of df89c70 had as many violations as unfinished messages. This host was busier: the baseline's first run waited 1,064 s for its virtual CPUs.
**With 5 to 8% of stolen time the p99 was seconds**, far above the generator's lag. 54749450 had 1.4 s with 11% on the other host, so it may tolerate that better. The two did not run side by side under such conditions.

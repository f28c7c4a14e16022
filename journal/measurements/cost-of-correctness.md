# What the fixes for wrong answers cost

Digests in outcomes, witnesses, block budgets, client shares and the agents' read barrier all touch the message path. Each was measured alone, if at all,
on a busy machine. These runs compare the whole with 2c549c8: reference flows, an ordinary user, 60 s of load, a 15 s window, in alternation.

| Machine | Commit | Rate | p99 of 2c549c8, ms | p99, ms | Remark |
|---|---|---|---|---|---|
| 32 cores, fresh | 539dcf5 | 30,000 | 374; 226; 1,051 | 2,673; 2,832; 19,169 | CPU 721; 629; 640 against 679; 662; 616 µs. I/O wait was not recorded |
| 32 cores, fresh | e42e65c | 30,000 | failed; 50,594; 14,541 | failed; 8,446; 25,723 | The host withheld over half of the CPU in the first pair, whose reports were lost. Later, I/O wait reached 49% |
| 32 cores, with other tests on 2 to 10 of them | e42e65c | 30,000 | 275; 300; 264 | 335; 464; 520 | |
| The same, quiet | 2380438 | 30,000 | 296; 302; 292 | 542; 479; 426 | CPU 720; 684; 689 against 726; 715; 729 µs |
| 7 × 8 cores | 2380438 | 30,000 | 257; 347; 290 | 308; 336; 347 | CPU 895; 876; 878 against 939; 952; 938 µs |

## A wrong guess

The first row suggested one mechanism that turns lag into a collapse. The suspect was the read barrier, with which a lagging leader answers agents as late as it applies.
A build without it was no better, in one run each:

| Machines | Rate | 2c549c8 | With the barrier | Without it |
|---|---|---|---|---|
| 32 cores, with heavy and varying other work | 30,000 | 1,372 | 43,680; 15,991 | 58,130 |
| 4 × 8 cores | 30,000 | 976 | 1,193 | 1,228 |
| 4 × 8 cores | 42,000 | 1,690; 21,774 while profiled | 6,922 | 43,549 while profiled |

The three runs on 4 × 8 cores at 30,000/s had the verdict `violated`. The one whose rules were read had only `reported_before_final` and `observed_before_final`. The load generator's
clock was 107 to 134 ms behind the servers', with a tolerance of 100 ms, so those overheads are too low by as much. After the clocks were set, every audit was clean.

Both releases collapse once they fall behind, because sources retry and standbys take over. This one gets there at a slightly lower load.
The size of the gap in the first row remains unexplained.

## Where the CPU went

Profiles of 78 replicas for 20 s at 26,000/s, in seconds:

| Part | 2c549c8 | Now |
|---|---|---|
| All | 113.1 | 120.3 |
| `Apply` | 24.6 | 31.1 |
| Of that, client transactions | 4.2 | 6.7 |
| Of that, deliveries and acknowledgements | 6.2 | 8.3 |

No single function stands out: channel records take 0.8 s, outbox shares 0.6, and adding and finding digests 0.5 each. Nearly all of the increase is on the event loop.
A leader lengthens its block interval by 12 times its apply lag, which probably explains why 5% of CPU costs 60% of p99; this was not isolated.
Nothing was tuned here, because the redesign of blocks and storage rewrites these paths.

# Ticks that follow the load

## Problem

At 30,000 messages/s (9a6fbb7e), waits for ticks were 73% of the mean overhead and 55% of the slowest 1%. The interval of 70 ms was too long for idle cores. On 16 two-core machines it was too short: they
collapsed to a p50 of 44 s, and were clean with `--block-interval 200ms`. The governor reacted only to late blocks, which come after a machine is saturated.

## Is there a better schedule?

`experiments/tick-model` runs the reference flows message by message, without CPU contention. For the product's schedule at 70 ms it gives a p99 of 165 ms, 1,027 certificates and 4,905 deliveries per
second, against 167, 1,060 and 4,980 measured. Its prices are 1.8 ms of CPU per certificate, 0.75 per delivery and 0.35 per interim block; only their total is fitted to a measurement.
A random search of 110 steps tuned each family for a p99 of 150 ms. The last column scales the cost to exactly that.

| Policy | p99, ms | Certificates/s | Deliveries/s | Cores for ticks at 150 ms |
|---|---|---|---|---|
| The product's at 60 ms, not tuned | 146 | 1,200 | 5,548 | 6.67 |
| The same with tuned budgets | 158 | 1,076 | 5,088 | 6.54 |
| An interval per source, by its rate and its messages' hop counts | 151 | 1,131 | 5,360 | 6.55 |
| A block at each message's own deadline instead of subticks | 146 | 1,223 | 5,963 | 6.93 |
| A block when the waiting messages' exponential loss exceeds its price | 154 | 1,095 | 5,590 | 6.86 |
| That, with an interval per source | 154 | 1,203 | 5,674 | 6.93 |
| That, and each ledger knows how long a message waited at its source | 154 | 1,089 | 5,479 | 6.69 |

I expected 15 to 20% from spending ticks on busy and long flows. No family gains 2%, though a longer search might find a little more. Deliveries are 62% of the cost, and the ledgers with the most messages also have
the most links, so a tick costs most where it helps most. The schedule is unchanged.

The `submit` wait cannot be removed either. It is the wait for the source's next certificate, spent in the producer. A message that is sent sooner waits as long in `block_wait`.

So the interval is the only lever. In the model, 40 ms gives 112 ms for 9.7 cores, 60 ms gives 146 for 6.8, and 70 ms gives 165 for 6.0.

## The governor

| Question | Chosen | Rejected |
|---|---|---|
| The target | A utilization that rises with the interval: 60% at 56 ms, 86% at 140 ms | 60% at any interval. From 140 to 196 ms frees 3% of 32 cores and costs 110 ms of p99 |
| The rule | The level is a fixed function of the load, with hysteresis | An integrating controller. Sixty of them on one machine can drift to any mix of intervals with the same total |
| The shortest interval | 0.8 of the configured one, if batches average over 6 messages | As short as idle cores allow: most of the CPU at 3,000/s is per tick. A threshold of admitted work, my first rule: a delivery's fixed part made every hub count as busy |
| A slow disk | Log writes of 30 ms end the shortest interval. With `--block-interval 45ms`, a message wrote 13.2 KB instead of 11.6, and after 20 s late commits raised the p99 from 168 to over 300 ms | Counting I/O wait as busy. It depends on the number of cores, and a longer interval saves few further bytes |
| Steps | About 1.3 times. A heartbeat tells producers the tick's time on the leader's clock | Doubling, which let a producer keep its phase. One step changed the load by more than any useful hysteresis |
| Whose load | The busiest of the leader's loop, its machine, and its second-busiest follower's machine | The leader's alone: balancing moves it to the idlest machine, and followers do most of the work. The followers' mean (f50ca693): on 16 × 2 cores it left machines 8 to 42% idle, and the hubs' replicas starved on the busiest |
| A step of the load | Its level in one window, if the rate of messages has grown by half | Any busy second. One hiccup would then cost ten slow seconds |

A block costs most at its finality, up to 12 s after it closes, so the control loop has that dead time. My first version ignored it, and sampled only at `Apply`. It now samples when blocks close, and waits a
finality delay after each decrease. In `TestLeadersOnAMachineSettle`, 1, 4 or 60 leaders share a machine with 4 points of noise, at 39 combinations of loads. None changes its level more than once a minute.

### Other programs' load

A leader cannot tell whose load it sees, and longer ticks do not help against another program's. The first rule bounded the interval only by the run-queue ratio. Beside builds and tests, a network of 14 ledgers that used 2 of 32
cores then had a p99 of 251 ms instead of about 160, although work and waits for a core were 23 ms of the slowest 1%.

The second bound is the publication delay, from a block's finality to its certificate. At edge ledgers it was 2 to 4 ms in those runs, 2.8 ms on 32 cores at 62%, and 6 to 15 ms on 16 × 2 cores. It does not separate every case:
beside busy loops it was 9 ms too. But then the machine is completely full, and a network that fills a machine by itself has delays of 40 ms and more. So the bound is five times as tight above 98%.

Each pair ran side by side, once, at 750 messages/s on 4 cores with 4 busy loops and other work. Compare only within a pair.

| Rule | p50, ms | p99, ms | Mean `submit` plus `block_wait`, ms |
|---|---|---|---|
| The run-queue ratio alone | 337 | 660 | 288 |
| With the publication delay | 287 | 618 | 249 |
| 9a6fbb7e, which counts only late blocks | 150 | 605 | 91 |
| With the tighter bound above 98% | 177 | 489 | 129 |

Those runs counted delays above 2.5 ms, and the product counts them above 4 ms. A loss remains. These are 14 ledgers at 6,000 messages/s on 32 cores, beside e47890b and other work:

| Load average | Delay that counts | p99, ms: adaptive; e47890b | CPU, µs: adaptive; e47890b |
|---|---|---|---|
| 55 | Above 2.5 ms | 190; 158 | 365; 428 |
| 180 | Above 4 ms | 260; 187 | 381; 482 |
| 145 | Above 4 ms | 257; 196 | 386; 467 |

I left it, because the opposite error is a collapse. The next thing to try is to ignore a machine on which the network's own share is small. A leader could estimate that from its own CPU time and its host's number of processes.

## Priority without root

Nice levels were worse than none ([host-measures.md](../measurements/host-measures.md)), because they starve the other replicas. Since Linux 6.12, any thread may shorten its time slice. It then preempts others when it wakes, and gets no larger share.
A network of 10 ledgers ran at 6,000 messages/s on 4 cores that other work also used, with fixed ticks. The slices changed every 6 s, in six rounds. The default is 2.8 ms.

| Slices in µs: hub's leader, its followers, other leaders, agents, other followers | Wait per second of running: hub's leader | Leaders | Agents | Followers | p99 of the seconds: median; mean |
|---|---|---|---|---|---|
| Default | 3.7 | 4.2 | 4.1 | 4.3 | 186; 228 |
| 300, 600, default for the rest | 2.9 | 4.4 | 4.3 | 4.8 | 201; 263 |
| 300, 1,000, 600, 300, default | 3.0 | 3.2 | 3.0 | 5.4 | 198; 201 |
| 100, 300, 300, 100, 1,000 | 2.9 | 3.1 | 3.1 | 4.9 | 187; 199 |

The product is between the last two rows. The favoured processes wait about a quarter less. The difference in p99 is within the noise.

## Tried and dropped

**A lower weight for the other replicas**, through `/proc/self/autogroup`, which needs no privilege and is reversible. A star of 13 ledgers ran at 9,000 messages/s on 3 shared cores, in five rounds of 7 s.
With 5 nice levels, the hub's leader waited 2.3 s per second instead of 2.8, and the other leaders 7.5 instead of 4.4. The mean of the seconds' p99 rose from 200 to 268 ms. That hub was not short of its share.

**A spare signer**, so that a certificate does not wait for the slowest of a majority. On 14 ledgers side by side, once, the mean `signing` fell from 3.7 to 3.0 ms, and at the hub from 1.28 to 1.15 ms, for 3% more CPU.

**More rules for threads.** A process has had one thread per 0.35 cores since [runtime-port.md](runtime-port.md), so the advice about `GOMAXPROCS` was already out of date.

## Frames

`experiments/frame-counts` counts 23,200 socket writes per second on the reference network at 3,000 messages/s, 20 s after its start and with a 5 s window:

| Writes per second | Cause |
|---|---|
| 11,600 | Deliveries, claims, publications and signatures |
| 3,500 | Raft: entries, commits, heartbeats, and the rounds for witnesses' answers |
| 3,300 | Relayers' polls and subscriptions, with their replies |
| 2,700 | The same of watchers |
| 1,050 | The state of links |
| 1,060 | Witness polls, which end 60 s after an election |

Each of the last five runs at the period that a failover time or the detection of a rollback requires. By calculation, halving one gains at most 1% of the CPU at the peak. None was changed.

## The meter

One measurement takes 0.14 ms with warm caches, against 0.48 ms for `procfs.FS.Stat` alone. With cold caches, once a second in every process, it was 1.1% of a 14-ledger network's CPU.
A process whose load nobody reads now measures every 5 s.

## Wake-ups that did nothing

Go's monitor thread took 665 samples where e47890b's took 273, on 14 ledgers at 750 messages/s. An ordinary system call wakes it, and every process read the raw clock that way ten times a second.
That read, the boot clock and `adjtimex` are now raw calls, and the saved time uses the actor's timer. Side by side, once, the monitor fell from 556 to 292 of about 17,600 samples, and `bench` reported 1.8% less CPU.
Before that change, this network used 0.99 of e47890b's CPU at the same p99 of 158 ms.

## Limits, leaders that are alone, and other programs

These three rules have tests of the governor alone, and were not measured separately on machines.

- A limit at the sources leaves CPU idle, which the governor took for spare capacity. While any queue is late or limited, a level now lasts a minute. Holding it for as long as a hint exists was rejected by reading: during one link's long outage, every passing increase anywhere would stay.
- A leader that is alone on its host ignores the bound by the run-queue ratio, which [kept saturated hubs at 112 ms](../measurements/one-core-machines.md#163-ledgers). The bound by the publication delay remains.
- [Other programs' load](../bugs/limits/other-programs-lengthen-ticks.md) no longer counts where the network's share is small.

A first leader is not chosen by its host's speed. An idle ledger sends no load reports, and an idle machine has too little stolen time to measure. Leaders on bad hosts left 2 to 4 s after the start of a load.

## Two followers on bad hosts

On 64 × 1 cores one run had a p99 of 330 to 400 ms for 50 s, against 230 to 280 ms when calm. In most of those seconds the cause was `block_wait` or `submit` at four ledgers, each with followers on the same two hosts, which were 70% busy with 30% of stolen time.
Two of three followers are the median, which [counts three times](saturated-machines.md#ticks-came-late) because it should mean that the whole network is full.

The rules below were replayed over the machines' recorded load, by the second, with each ledger's first replica as its leader. They give the part of the time with ticks of 112 ms or more on 64 × 1, and the mean interval of three runs on 16 × 2, where long ticks are needed.
The replay has only the median's rule, and no feedback.

| The median | 64 × 1, % | 16 × 2, ms |
|---|---|---|
| Of the followers (before) | 2.7 | 171; 147; 152 |
| With the leader's machine | 1.3 | 176; 153; 157 |
| The lower quartile, plus 3 points | 0.9 | 145; 130; 131 |
| With the leader's, less the stolen time above 10 points | 0.1 | 153; 129; 132 |
| That, with the deduction fading out from 85% to 100% (chosen) | 0.1 | 165; 140; 138 |

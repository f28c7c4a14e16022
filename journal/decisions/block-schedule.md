The figures in this file are of commit e47890b. Its schedule is in the product; [block-schedule-port.md](block-schedule-port.md) has the port and what it changes. [adaptive-ticks.md](adaptive-ticks.md) replaces its governor.

# When a leader closes blocks

## Problem

In 2c549c8 a message waited for a block on each of up to five ledgers, once more for each optimistic claim, and up to 20 ms in the SDK. The leader added 12 times its
mean apply lag to the interval, so a busy machine multiplied those waits. At 30,000 messages/s (c0cdbd1), 130 ms of a mean overhead of 239 ms was the wait for a block,
and p99 was 574 ms. At 3,000/s, with 69% of the CPU idle, p99 was still 298 ms: 351 ms over a window and 191 ms without. The leader reported a pending claim's maturity 160 ms late,
because it did not know the time of the claim's block.

## Design

| Question | Chosen | Rejected |
|---|---|---|
| The group of `Prepare` | One log entry holds the blocks of up to 1 s. A state commit may fall inside an entry, which a restart prepares whole again | Commits only between entries, because an entry's work has no bound. Entries of 2.5 s: a model gives 10% fewer signature checks, and a leader's crash delays the open entry by its length |
| Blocks without a certificate | The proposer lets claims and last hops overtake in *interim* blocks. A checkpoint without batches was never certified, so no proof format changed | Checkpoints that span blocks, not built: open batches would become saved state, and rule H10 would weaken |
| A claim's time | Its block closes at the time of its admission, so the reported maturity is exact | The 160 ms margin |
| The wait at the source | A response tells the producer how long before a tick its transaction arrived. That needs no synchronized clock and no round-trip estimate | A fixed batch interval, which adds a second wait |
| Closing | The first event after the deadline closes the block with the deadline's time, which is after every admission | A timer per block |

A batch that misses its tick must not wait for the next one. My first rule closed it at once if that tick had taken no client transaction. The busiest source
still had 16 ms of block wait in the slowest 1%, probably because inbox commits took the tick. The rule now compares the work of the two. I did not measure that change,
or the removal of the timer, by itself.

## The model

Policies in the message-by-message model of the reference flows at 30,000/s, which has no CPU contention. "80/2" is ticks of 80 ms with two subticks.

| Policy | p99, ms | CPU, µs |
|---|---|---|
| 50/1 | 174 | 421 |
| 80/2 | 177 | 394 |
| 80/4 | 153 | 434 |
| 100/4 | 172 | 417 |
| 100/4, holding back the batches that are not urgent | 172 | 418 |
| The same, with a phase per ledger instead of per relayer | 170 | 439 |
| 100/8, with one phase for the whole network | 160 | 404 |

I expected a long tick at the 42 ledgers without transit, with fine subticks at the others, to win clearly. It does not, because each subtick of a hub makes dozens of deliveries.
One phase for the network looked best in the model. On a machine at 75% utilization (21777a0), 100/5 with one phase had a p99 of 290 ms, against 225 ms for 80/2 at about the same CPU.

## The trade between p99 and CPU

Reference network on 32 cores, 8ffce8f with the parameters read from a file and changed every 14 s under load. "Busy" is the whole machine in the last 7 s, with the load generator.
p99 is the median of eight seconds. Most rows are a single sample, and 80/2 shows the spread.

| Ticks | 30,000/s: p99, ms | Busy cores | 3,000/s: p99, ms | Busy cores |
|---|---|---|---|---|
| 2c549c8, a 40 s run | 413 | 24 | 298 | 9.6 |
| 40/2 | 106 | 21.2 | | |
| 50/2 | 127 | 18.3 | | |
| 80/4, with tighter budgets: the first default | 161; 169 | 17.9; 17.6 | 166 | 7.4 |
| 80/4 | 171 | 17.1 | | |
| 80/3 | 171 | 16.3 | | |
| 80/2 | 173; 177; 174 | 16.0; 14.8; 14.9 | 172 | 6.2 |
| 80/2, with no early block for last hops | 213 | 14.8 | | |
| 120/2 | 256 | 13.8 | | |
| 160/2 | 333 | 12.8 | | |
| 320/4 | | | 522 | 4.8 |

The default is 70/2, between two of these rows. On a generated network of 14 ledgers its p99 is 155 to 158 ms at 750/s. Early blocks for last hops gain about 38 ms at no measurable cost.

The run at 3,000/s left one message unfinished, and the one at 21777a0 left 444. Their drain timeouts, 33 and 25 s, were below the longest floor, 34.4 s. The other audits in this table were clean.

When the interval fell, producers kept the old one for a finality delay, because only responses carried it: p99 stayed at 370 ms. Heartbeats now carry it too.

## Low load

Half of 2c549c8's CPU at 3,000/s is not reached at this p99. Even ticks of 320 ms leave 4.8 busy cores, and the profile is flat: of the busy time at 750/s on 14 ledgers, signature checks are 17%,
`Apply` 16%, socket writes 8% and Go's scheduler 8%. On that network, with 8 cores and a noisy host, alternately at 65ea124:

| Variant | Cores | p99, ms |
|---|---|---|
| 2c549c8 | 2.42; 2.26 in an earlier series | 297; 287 |
| Default | 1.25; 1.66 | 155; 158 |
| Producers below 100 messages/s use every second tick (`experiments/sparse-producers`) | 1.22; 1.40 | 202; 205 |
| `--block-interval 140ms` | 1.02; 1.09 | 306; 307 |

The last row halves the CPU at about the old p99. Neither alternative is the default, because a lightly loaded network would be slower than a busy one.

## Followers that apply ahead of finality

`experiments/apply-ahead` lets followers apply a whole entry as soon as it is prepared, with warm caches. It does not protect reads, so it bounds the gain.

| Followers | Reference network, 80/2: busy cores | p99, ms | 14 ledgers at 7,500/s, 80/4: µs after the warm-up | p99, ms |
|---|---|---|---|---|
| Apply at finality | 14.8; 14.9 | 177; 174 | 414; 426; 439 | 136; 137; 137 |
| Apply ahead, and sign at finality | 14.4 | 177 | 401; 428; 373 | 137; 137; 136 |
| Apply and sign ahead | 14.7 | 215, unexplained | 384; 407; 310 | 136; 136; 136 |

The second row gains 3 to 6% of the CPU, which is near the noise, and no latency: a message that arrives sooner waits longer for its tick. It would give up the single final state, so that every read on a
follower and every change of leader would need a filter. The third also signs what is not final. Both are rejected.

The same result answers whether a hub's `Apply` should leave the latency path. With CPU to spare, applying and signing are 3 ms each of a mean overhead of 81 ms on the 14 ledgers.

## Overload

The governor doubles the interval, so that ticks stay shared, and counts late blocks instead of averaging their lag, so that a stall changes nothing. Its hold time doubles after each wrong decrease.

My first threshold, most blocks 15 ms late, was too insensitive. With 14 ledgers at 7,500/s on three cores, p99 was 5.7 s at a fixed 80 ms, 2.4 s with that governor, 0.75 s at a fixed 160 ms and 0.86 s at 320 ms.
At 6,000/s on two cores and a fixed 70 ms, p99 was 4.5 s while only 13% of the blocks were 15 ms late, and 22% were 8 ms late. The threshold is now a third of the blocks 8 ms late.

On two cores that gave 1.7 s, against 37 s for the first threshold. Those single runs do not establish the gain: a fixed 140 ms in the same series did not finish its drain, and the CPU per message varied
from 250 to 302 µs. On several hosts the governor also uses the machines' utilization.

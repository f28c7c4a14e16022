Commit e47890b has the code that this file describes. That code is not in the product.

# Flow control at the source

## Problem

A source knew nothing of the queues ahead. On 16 two-core machines, 30,000 messages/s gave a p99 of 59 s with no send refused and 515,251 retries. One
client's 75,000 messages into a link limited to 500/s made another's wait 136 s. Once new traffic overtakes a backlog, an acknowledged probe no longer shows that
older messages are lost, so every backlog would have been resent.

The hard part is dead time. A send reaches its first link after the source's finality delay, 0.4 to 12 s in the reference network, and the target is a queue of under 2 s.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| How do hints travel? | Leader to leader over the replicas' mutual TLS, only while late | In acknowledgements: one finality delay per hop. Through relayers: each hint would need a signature, or a relayer could get any send refused. Neither was built |
| Where is a send refused? | At admission, as a whole transaction | In `Apply`, per message: the client would learn it up to 12 s later, the payload would be in the log, and a producer's order would have gaps. The price is that a producer's other destinations wait too |
| Is a queue needed besides? | Yes | Refusal alone admits a transaction of 4,096 sends at once, which is 8 s of a link of 500/s, and it cannot limit a handler's sends |
| What does a hint say? | A max-min fair rate per source | A delay alone, which slows light sources too |
| Fairness at the source | Virtual queues that drain at equal rates | Token buckets per client do not hand on what a light client leaves. The leader and `Apply` share the type, and `Apply` releases 1/8 faster, so errors of prediction drain |

## The controller

`TestControllerKeepsThroughputAndBoundsDelayAtTwiceTheCapacity` is a fluid model: 16 seeds of Zipf sources with the reference's finality delays, a capacity that varies by 20%, and five
minutes at twice that capacity. The alternative, proportional-integral feedback on the delay, is in a0cd567.

| Controller | Lowest utilization | p99 delay, mean and worst seed, s | Last refusal after the overload, s |
|---|---|---|---|
| Feedback, gain 0.25 | 0.97 | 3.6; 10.0 | over 40 |
| Feedback, gain 0.5 | 0.98 | 2.3; 5.3 | over 40 |
| Feedback, gain 1 | 0.94 | 1.6; 3.0 | over 40 |
| Feedback, gain 2 | 0.83 | 1.3; 2.2 | over 40 |
| **Divide the measured capacity among the measured demands** | 0.97 | 1.1; 1.9 | 8.5 |

## What the model hid

Each of these showed only on real processes.

- **A stall is not an overload.** After a 1 s pause of a hub's leader, the first version took the throughput of the stall for the capacity, and delayed sends by 3.4 s. A limit now needs a
  delay that grows gradually or recurs.
- **A busy machine is not a queue.** On 16 two-core machines with 15 to 25% idle time, a hub lagged 0.4 s whatever its rate, and single sources waited 15 to 30 s. Without a rise of the rate, a limit now starts at
  0.7 s and aims at 0.5 s. I did not repeat that run. A link's minimum delay is subtracted, or clock skew would look like a queue.
- **Pacing looked like an outage**, whose backlog sets no limit, and a finality delay hid a full disk. The SDK also kept refused transactions. With limited disks the p99 of accepted messages was 38 s; it was 3.1 s with
  the three fixes, on a larger network. They were not separated.
- **Limited sources were assumed to have unbounded demand**, which left half of the capacity idle for 6 s after a deep cut. Remembering their earlier rates cut the model's worst recovery from 13.7 to 8.7 s.
- **Everybody left at once.** When 5 s of refusals allowed a path 750 ms slower, a hub that could carry 20,000/s fell to 3,000/s, and was overloaded again when they returned. The allowance now grows more slowly at higher rates.
- **Repeats counted as new sends.** After a failover a producer repeats a finality delay's worth of transactions, which were refused although they were saved.
- **A configured rate limit was never avoided**, because no timeout runs in the queue. `TestRerouteAroundFaultyHub` found it.

## Late is not lost

Reported delays extend a group's timeout. A delay that covers a whole failover brings the group back at once, where a test would take a round trip of up to 30 s.
`models/congestion.pml` (5,953 states) needs three rules to bound a lie: a limit on the extension, distrust after it fails, and a minimum rate with avoidance.

Two older causes of retries turned up:

- A destination learned from its state that an acknowledgement was due, so a finality delay late unless it had other regular blocks. With interim blocks that gave 13,000 retries in a run without a fault.
  The leader now predicts that block.
- A hub with a full outbox dropped a part of each resend, and the source took the only working path for dead. It now keeps such a path for three more rounds. Reports of drops were not built.

## Results

The load steps from about half the capacity to about twice that. The last column has the messages from 10 s after the overload. Every audit was clean. The runs with 14 ledgers are single, on 8 cores at 81982c6.

| Network and scenario | Throughput, of the best 10 s | First refusal, s | p99 of accepted messages, s | Retries | Afterwards |
|---|---|---|---|---|---|
| 14 ledgers, `overload-hub`, 40 s | 92% | 2.7 | 2.0 | 0 | p99 251 ms |
| 14 ledgers, `overload-cpu`, 5 minutes | 78% | 6.5 | 3.4 | 64 | p99 686 ms, from detours |
| 14 ledgers, `overload-disk`, 5 minutes | 75% | 2.9 | 12.4 | 0.13% | Still refusing |
| Reference on 24 of 32 cores at bc158d3, `overload-cpu` at 140,000/s for 35 s, three runs | 47,000 to 54,000/s | 3.2 to 3.9 | 6.7; 9.8; 16.7 | 643 to 1,396 | Still refusing |

At 140,000/s for 35 s from an idle start, ea271bc made about 230,000 retries and left 1.2 to 1.7 million messages unfinished when the load ended. The collapse is gone, but most targets are missed:

- A ledger cannot see an overload before its sources' finality delays have passed. Sources could announce their admitted rates instead; that is not built.
- One saturated machine or disk stalls many ledgers in turn. Each of their links then sets its own limit, and a source obeys the lowest: on the reference network admissions fell to 13,000 to 30,000/s for 10 s.
  After these runs I bounded the estimate of the capacity by the recent rate, and ended a limit that began during a drain sooner. The reference network was not measured again.
- A light client was never refused. Its p99 was 155 ms beside a client that saturates a rate limit, but 1.1 s beside a saturated hub and 1.8 s beside a link that saturates the machine.

`experiments/overload-backlog` drains the backlog of an overload, and bounds how long a hint holds a client's send. It is not merged: it was not tested
together with the fixes of `congestion-review.md`, one of which would forgive the debt of the messages that it releases early. On 14 ledgers for 80 s:

| Scenario | dda2e35, one run | With it |
|---|---|---|
| `overload-disk`: p99, retries | 46 s, 4.4% | 2.2 and 2.5 s, none |
| `overload-cpu`: throughput, p99 | 41,000/s, 2.8 s | 34,000/s, 2.9 s |

## Cost

A leader that is not late spends 39 ns per packet (`BenchmarkMonitor`), and has no further timer, connection or transaction. Followers only check that there are no hints.
Separately, interned names and reused buffers took `BenchmarkReplay` from 4.43 to 3.26 million allocations.

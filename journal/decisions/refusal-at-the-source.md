# Refusal at the source

## Problem

A source saved everything while a ledger ahead was overloaded. At twice its capacity 635ed7f lost more than half of its throughput, and accepted messages had a p99 of 137 s.
[The controller of e47890b](congestion.md) ended that collapse, but carried only half to two thirds of the capacity: each ledger and link advertised a rate, a source obeyed
the lowest, and one saturated machine made up to 42 of them cut at once, each from a throughput that the others had lowered already.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| Who computes the limit? | Each source, from a queue's delay and its own history of admissions. The delay says which admission is being served, like an acknowledgement, so this is a window | A rate from the queue's owner, as in e47890b. Rejected by its measurements: with one hidden cause, the cuts compound |
| | | A stateless function of the delay. Rejected by calculation: it is stable only if the delay spans several finality delays. It remains as the floor |
| How do hints travel? | In the signed advertisements of [link state](link-state.md), every 250 ms while something is late | Frames of their own to interested sources. Not built |
| What protects a light source? | The queue's owner states the max-min level for half of its arrivals, and sources below it are exempt | The mean per source. Rejected by calculation: 58 idle sources pull it below a legitimate one |
| Where is a send refused? | At admission, as a whole transaction | Queues at the source, as in e47890b. They held most of the defects of [its review](../reviews/congestion-review.md) |
| How does a large transaction pass? | As a whole, and its client waits. The Go SDK returns refused transactions to its queue and divides them | A refusal by size. Earlier SDKs cannot divide a transaction |

## The model

`internal/congestion/model_test.go` has the reference network's 60 sources with their weights and finality delays (0.4 to 12 s), the production `Table`, a capacity that varies by 20%, and
one server behind many queues that each report with their own error. One seed per cell, 120 s at twice the capacity unless stated.

| Controller | One hub: throughput, p99 wait | One disk behind 30 queues | Bursty queues at 90% load: throughput of 0.90 |
|---|---|---|---|
| Onset at 0.8 s (fd830fbb) | 1.00, 1.9 s | 1.00, 1.8 s | not modelled yet |
| With the filters for noise, onset at 0.8 s | 1.00, 2.2 s | 1.00, 1.9 s | 0.89 |
| Onset at 1.1 s (8c9f882b) | 1.00, 2.9 s | 1.00, 2.5 s | 0.90, no refusal |
| Onset at 1.5 s after 1.7 s | 1.00, 3.6 s | 1.00, 3.1 s | 0.90, no refusal |
| The same with a faster drain, for five minutes (chosen; 10 queues) | 1.00, 3.15 s | 1.00, 3.3 s | not measured |

The slowest 1% are the messages from before the first limits took effect, so the onset decides the p99, and the target of 3 s is missed by that choice. Later the wait is 1.2 to 2.2 s.
A single source with a finality delay of 2 s that offers three times the capacity fills the queue for 8 to 9 s once. Only sublinks or a slow start would avoid that, and a slow start would throttle a legitimate step.

## Undoing a limit

| Rule | Result in the model |
|---|---|
| The source has cut its own rate by 40%, and the delay has not fallen | Wrong both ways. Distant sources gave up in a real overload (p99 23 s), and under a constant false delay the throughput stayed at 0.50 of 0.90 |
| The queue's total arrivals have fallen by more than would have drained it | No wrong undo, but 0.68: most of the cut precedes the plateau |
| The same, and also if they have risen | Wrong undos again: p99 3.6 to 5.5 s |
| The second rule, or the delay is constant for 6 s while the limit is at its floor or has halved. The target then moves above that delay, and returns if the delay rises (chosen) | 0.86 to 0.88 |

## What real processes showed

- **Delays are sawtooths.** A full disk commits in bursts of a second, and a saturated machine stalls each process in turn. The first controller took one tooth for growth, and the slope of two samples for the
  capacity: it cut a source from 5,000 to 67 messages/s. On the reference network at 30,000/s with 12% stolen time that raised the p99 from 0.2 to 1.7 s, and on 16 two-core machines to 15 s. The absence of a hint now counts as an empty queue,
  the target grows with the zigzag, and the onset is later. These changes were not measured separately.
- **A false limit costs more than a short queue**, because a refusal holds all of a producer's destinations. After an outage, one limited path delayed unaffected messages by 26 s. Hence the rules for backlogs, and for queues that carry under a quarter of a transaction.
- **A window must not refill a gap.** After a deep cut, the source sent at twice the capacity to fill its pipeline, and hints had ceased by then. In the model, without that and with a lower bound on the served rate that falls with the delay, the p99 after the onset of a fivefold overload fell from 14.9 to 2.0 s.
- **The API had a queue that nothing measured.** Accepted messages waited 19 s in the stage `submit` of a starved leader. A streamed transaction that waits 1 s is now refused. The cause was inferred from the absence of limits, and not confirmed.

## Rate limits

A known limit needs no feedback, so the same division among clients applies at 15/16 of it. That alone left the debt of one large batch at the receiver, which blocked every client. Forgiving the debt would have
let a neighbour ignore the limit. Instead, batches within half of the limit pass while the other half repays it. A limited link no longer becomes slow, so a source that keeps refusing logs the fault `limited` to try other paths.

The share in `Apply` (`source/link_share.go`) stays: blocks of rules version 3 replay through it, and the Go producers of 635ed7f need it to divide their transactions.

## Results on real processes

Single runs on generated topologies, on a shared machine with a load average of 30 to 230. Every audit was clean.

| Scenario | Controller | Result |
|---|---|---|
| `neighbour-rate-limit`, `neighbour-bulk`; 8 ledgers, a peak of 3,000/s | Before 8c9f882b | The light client had a p99 of 570 and 286 ms, and no refusal |
| `neighbour-hub`; 8 ledgers, one source at about four times the capacity of a hub on one core | 8c9f882b | Missed: 3.3 s beside the heavy source, 9.8 s on its link, and 8 refusals |
| `overload-cpu`; 10 ledgers on 3 cores | fd830fbb | 75% of the best throughput, p99 17 s, 0.1% retries, no refusal from 15 s afterwards |
| `overload-disk`; 8 ledgers at 8 MB/s each, 36,000/s offered, three runs | 484c1ba0 with three successive changes | 73 to 77% in the first two and 70% in the last, p99 15, 36 and 23 s, 0.2 to 1.9% retries. The second had not recovered after 20 s |
| The same at 3 MB/s, 18,000/s offered | 484c1ba0 | 10% retries, the slowest 1% at 50 s, and not recovered after 25 s |

In those disk runs the hub leader's event loop stopped for 2 to 10 s at a time, so hints were rare and short stops looked like outages. Only a stop of 5 s now counts as one. Stack dumps showed the cause:
an entry left the log's tail in memory once it was written, and Raft read it again at its commit, behind the mutex that an append holds. With the tail kept until delivery, the same scenario had no such stall, 0.02% retries
and a p99 of 8.1 s at 22,400/s, which is 77% of its best 10 s. With half of that fix it had 8.5 s at 21,300/s, or 87%. The p99 still misses 3 s: commits come in bursts of seconds, the first limit comes about 7 s after the load, and slow links cause detours of 5 s.

`storm` on 8 ledgers, with 8,000 messages/s and 16,000 packets/s, had no duplicate forward and a p99 of 131 ms.

Under `overload-cpu`, producers with `RefuseWhenOverloaded` still collected about 400,000 accepted messages, because a starved leader refuses as rarely as it answers. Such a producer now also refuses behind an answer that is 1 s late.
That held them at about 150,000, in a run with a lower offered rate, so the two are not directly comparable. Its p99 was 36 s, but other jobs shared its three cores, and it had up to 7 s before the overload.

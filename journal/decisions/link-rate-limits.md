# Undone: a source queues the burst above a link's rate limit

**Items 1 to 3 of this design were undone; item 4 stays.** Their code is that of f1f3ead1, from 063e9f85 on. The results below are with all four.

A first model tester found [four regressions](../bugs/limits/withheld-bursts-regress.md), which were fixed. A second one found two more within ten minutes, both expiries that 4201d2d8 does not have:

- A client at 75% of a limit lost about 1,000 of the 1,500 messages of a 20 s outage. Its new messages took the link first, and the paced backlog arrived just after its deadlines.
- Single messages with a short timeout expired behind their client's earlier burst, because a group is FIFO within its class of timeouts.

A paced backlog needs the deadlines of new messages and of waiting ones in one order, which the scheduler's groups lack. Each fix so far had added a case, and one of them also made every ledger write four blocks per second.
The old bug needs large transactions on a limited link, and is in 54749450. The new ones hit a steady client below its limit, so they are worse. One independent fix of those commits stays: the removal of a limit ends the debts at it (`TestRemovalOfARateLimitEndsTheDebtsAtIt`).
After the undo, the second tester saw a congestion limit start without an overload in two single runs, and refuse nothing: at a stall of 1 s beside another source's large payloads, and during an outage's drain. `TestKnownIssueAnotherSourcesLargePayloadsStartALimitAtAStall` shows the first: a hint has only the arrivals' cost, and a count of packets in it would change its format.
The three expected failures of K44 are back, with a fourth for a lasting load.

## Problem

A transaction of 1,024 sends crossed a link of any `rate_limit` as one batch, and the link then stood still. Each source allowed itself the whole limit, and the congestion limits took a standing link for an outage.
With three sources that sent batches of 1,000 lines over a link of 200/s, a fourth source's messages waited 34 s after 40 s of load, and the wait kept growing.

## Options

| Option | Result |
|---|---|
| [Sublinks](sublinks.md) | Not built. They change batches, cursors, both stateful protocols, the rollback evidence and the detection of a lost attempt |
| A fair queue in front of the link's outbox | **Impossible at a hub.** The chain checker requires a hop's `ReceivedAt` to be the time of the next hop's checkpoint, so every released verifier would refuse the proof of a packet that had waited |
| Split batches; drop the excess at the hub; withhold everything above the limit | Earlier [failed](../bugs/limits/batch-exceeds-link-rate-limit.md) [attempts](../bugs/retry/backlog-expires-other-client.md) |
| **Withhold only a burst at the source, and divide the known capacity** | No format of a packet, batch or frame changes |

## Design

1. New messages have a bucket of half a second of the limit, shared fairly among clients. It refills at twice the limit, so it shapes bursts only. A sustained overload by handlers still makes the link late, and sources still leave it.
2. The rest is withheld, and drains with the resends at a pace from a quarter of the limit, which yields to the link's logged queue. The receiver's allowance for small batches ends.
3. The rest of a burst counts as its client's debt at the lowest limit of its path, also with a single writer, and against its outbox share.
4. The congestion limiter knows the link's capacity. It starts at the first hint whose arrivals exceed that, with the source's fair share, and its floor is at most an eighth of it.

Items 1 to 3 need rules version 5. Item 4 is not replicated.

## Results

Real processes on four shared cores (`experiments/link-rate-limits/run.sh`), two networks at a time. The overhead of the light source, in seconds; each number is one run, and every audit was clean.

| Load of three sources on 200/s | Before: median, p99 | Without the early start of item 4 | Now |
|---|---|---|---|
| Batches of 1,000 lines | 26.0, 34.2 | 0.36, 5.5 | 0.36, 2.2; 0.38, 3.5 |
| 200/s each | 3.5, 6.6 | 1.1, 7.6 | 0.61, 2.9; 0.73, 3.0 |
| 50/s each, below the limit | 0.135, 0.236 | 0.138, 0.232 | |

In virtual time, the light source's longest latency in seconds, of which 0.7 is its normal one:

| Sources × messages per transaction, limit | Before | Items 1 to 3 | Also the floor | Also the early start |
|---|---|---|---|---|
| 3 × 1,000 once, 50/s | 56 | 2.3 | 2.3 | 2.3 |
| 6 × 250 once, 50/s | 4.6 | 4.3 | 4.3 | 4.3 |
| 3 × 1,000 for a minute, 200/s | 112 | 3.4 | 3.4 | 3.4 |
| 3 × 20 for a minute, 200/s | 6.9, every 14 s | 7.0, every 14 s | 6.9 once | 3.8 once |
| 6 × 20 for a minute, 200/s | | | 17 | 10.1 |
| 3 × 20 for a minute, 200/s, sources with 3 s of finality | | | 12.5 | 9.5 |

The scenarios, with 6 ledgers and 30 s on four shared cores. Each number is one seed's worse p99 of the light client, in ms; the target is 1,000.

| Scenario | 4201d2d8 | Now | Its refusals now |
|---|---|---|---|
| `neighbour-rate-limit -peak 2000` | 760; 584; 150 | 758; 602; 150 | 0 |
| `neighbour-link -peak 6000` | **3,448** | **3,131; 2,842; 7,097** | 0; 0; **20** |
| `neighbour-hub -peak 8000 -cores 1`, near the hub's capacity | 893 | 580; 515; **1,364** | 0 |
| `neighbour-hub -peak 12000 -cores 1` | | **3,050; 2,751** | 0 |

The last three have no rate limit, so this design does not affect them. Most of their tail is in `relay`, and the cause of the 20 refusals was not traced.
Without a rate limit, `BenchmarkSource` took 5.2, 5.5 and 6.0 µs per message before, and 5.9, 5.8 and 4.6 µs after.

## What failed first

- **New messages starved their own client's burst,** and an accepted one expired in `TestNewSendsLeaveAFullOutboxToResends`. They now join it, and their tokens send its oldest messages.
- **The pace is slower than the repayment of the debt,** so without item 3 the backlog grew. In a run that also lacked the rule above, three sources saved 24,000 messages in 40 s, and the link carried two thirds of its limit.
- **An idle source with 12 s of finality sent the rest of a burst 12 s late.** Its leader now continues with blocks from the admission on (`Machine.GetPacingInterval`).
- **[Four regressions](../bugs/limits/withheld-bursts-regress.md)** of the first version: the prediction of a burst, the debt of an outage's backlog, the debt at other links, and new messages in the pace.
- **The limiter's floor of 1,024/s** restored five times the link's capacity whenever the queue was empty. A queue of that size without a `rate_limit` still has that floor.

## Cost

A burst now takes longer than the limit alone would need: 250 messages at 50/s take 9.1 s instead of 5 s, and 1,000 at 500/s take 5.9 s instead of 2 s. Both took 0.8 s before, in breach of the limit, so a burst with a short timeout can now expire.
One client that repeats transactions of 1,000 gets 76% of the limit in its first minute. The only writer of a network now gets 15/16 of a limit, and `rate_limited` instead of `overloaded`.

## Open

- **A light client still waits for what is on the link before a limit has an effect,** and for the limiter's target of 0.6 s (`TestKnownIssueLightClientWaitsBehindAHeavyOne`). No rule at a source removes that.
  A cheaper form of sublinks may be a twin of each link with its own ID, which a source selects for its heavy clients: outboxes, cursors, claims and the records of paths are per link already. It was not built.
- A hub joins a backlog that reaches it at once into one batch.

# Backlogs, resends and their pace

## Problem

Three misses had separate mechanisms and one cause: nothing told a sender how much more a path could take.

- **Delay caused resends.** With slow disks at four times the capacity, 10 ledgers made 313,400 retries of 313,000 saved messages. On 16 machines of two cores, the reference network made 3.0 million of 3.6 million, and stayed collapsed at half the load.
- **A relayer drained transit at a fixed 2.7 times**, and a link is FIFO. New messages with a short timeout expired behind an outage's backlog on an idle network.
- **Resends had a fixed rate.** 300,000 held messages behind a 10-minute window took 114 s.

## Where the resends came from

I expected timeouts. A counter in the resend showed otherwise (`overload-disk -ledgers 10 -capacity 4000 -disk-rate 700000`, 50 s):

| State of the message | Retries |
|---|---|
| Behind a reported stop, first resend | 127,798 |
| Behind a reported stop, again | 154,334 |
| Timed out | 19,683 |
| Lost or withheld | 5,960 |

An overloaded ledger admits batches in bursts. A pause of 2.5 s made its link `stalled`, and a stop ended only once the delay kept falling, which it never does in an overload. The messages moved to the
other hub, overloaded that, and moved back. The logs of the 16 machines have 665 reports of `stalled` and 68 of `unreachable`.

| Step, one run each | Retries |
|---|---|
| Before | 313,400 |
| A message waits 15 s if its link has stopped before or answers late; paced resends without a load signal | 359,890 |
| Also: any progress ends a stop, and a slow link needs 10 s for the next | 312,414 |
| Also: load reports, late ends excuse a pause, and refusal at the source (`refusal-at-the-source.md`) | 1,044 |
| Refusals that start later, so that a hub commits 10 s late | 47,504 |
| Also: the 15 s count only while no hub of the path says that it is late | 1,587 |

**The first two steps gained nothing here.** At four times the capacity the pauses exceed 15 s, and without a load report the other hub looks free. The fourth row does not separate the reports from the refusals.
A hub that lies about its lag now holds a message for 2 minutes, as one that answers just often enough already could.
With the fourth row, the 16 machines made 18 retries and did not collapse. In virtual time the wait alone takes eight rounds of alternating stops down to the first two.

A fault-free run had 87 retries after two reports of `slow`. By reading, those were probes, which cannot end such a report. A path that is only slow gets none now.

## Passing a backlog

| Option | Result |
|---|---|
| FIFO with a faster relayer | A 10-minute outage at a tenth of the capacity needs 67 s at best, by calculation. It is the "before" of the table below, whose relayer doubled its speed without transit |
| Sublinks (e47890b, `sublinks.md`) | Not ported. 76 files mention them, and they change batches, both stateful protocols and the rollback evidence. The sources now rely on FIFO paths to tell a lost attempt from a late one, which sublinks would end |
| A side queue at the link's sender, batched again later | Not built. It also ends FIFO, and a hub would seal a transit packet long after its receipt |
| Drop the outbox with the existing skip, and resend | Not built. It drops acknowledgements too, and whatever has passed a window pays it again |
| **Withhold the first attempt at the source** | No format changes. The backlog is a flight like any other, so it has deadline order, channel order and the choice of a path. It is written once, and is no duplicate if a detour takes it |

A withheld message still needs the floor before the stopped link after the outage. It is therefore withheld only once the stop has lasted that long, which at most doubles the least delay.
Three times that long was the first choice. A source with 12 s of finality then left 39 s of traffic in the outboxes.

`experiments/outage-drain`, 10 ledgers in virtual time with unlimited CPUs, 2,000 messages/s. The busiest destination, which has 6 s of finality, is down for 90 s:

| | Before | Three floors | **One floor, and the fixes below** |
|---|---|---|---|
| New unordered messages from 2 s after the outage: over 500 ms, of about 11,100 | 5,384 | 1,649 | 205 |
| Their p99 | 11.1 s | 3.5 s | 0.66 s |
| The last second with a median above 500 ms | 22 | 8 | 2 |
| Of a backlog of 31,500, 10% remain after | 24 s | 16 s | 19 s |

The same experiment on other networks, one run each:

| Outage | Backlog | 99% of it has executed after | p99 of new unordered messages from 2 s on |
|---|---|---|---|
| The reference network's `hub-a` for 30 s, 3,000/s | 14,301 | 15 s, of those that took no detour | 174 ms |
| The busiest destination of 8 ledgers for 10 minutes, 500/s | 112,197 | 27 s | 94 ms |

No new message with 10 s beyond its floor expired in any of these runs, but none did before either: an unlimited CPU hides that.

What remains in the outbox is the traffic that was inside a challenge window before the stopped link. No source can hold that back.

## The pace

One controller, `internal/pacing`, serves sources and relayers. Its input has three values. The test's model has a feedback delay of 1.5 s:

| Bottleneck | Spare capacity used | Longest queue |
|---|---|---|
| CPU, 90% spare | 87% | 0.65 s |
| CPU, 25% spare | 91% | 0.40 s |
| A disk, 90% spare. It has no busy signal | 86% | 2.3 s, once |
| A link of 500/s, from a start at 1,000/s | 78% | 5.3 s. A source now starts at half of a `rate_limit` |

- **Delay alone comes too late.** A rate that doubles per feedback delay is twice the capacity when its queue shows. Busy CPUs therefore slow the growth, and never reduce a rate: e47890b did that, and carried half.
- **Acknowledgements as the clock** were the former design. They take two windows, and carry no signal below 2 s.
- **An explicit rate from each receiver** would skip the ramp. It needs a ledger's capacity, which a shared machine does not have, and the number of sources that drain.
- The load is logged, because replicas must resend alike. Logging it only while resends wait would fail a source with 12 s of finality, whose leader sees its own state that late.

300,000 held messages behind a 10-minute window, on 5 ledgers in lock step, arrive within one floor and 13.0 s instead of 114 s. The rate ends at 76,000/s there, because nothing reports a load.

## What failed first

- **A pace without evidence fed a hub that passes only probes**: 12,002 attempts instead of at most 4,750. Over a path that has lost the message, the pace now also needs settled resends.
- **An ordered channel never recovered from a full `early_bytes`.** The batch that filled a gap also had the successors of the stored messages. Those were examined only at the end of the block, so the successors were dropped
  and opened the next gap. The larger batches of paced resends exposed that in an existing test. An arrival now executes the ready messages first.
- **Every outage ended in slow growth.** The queue of the outbox's own backlog counted against the pace. A pace now starts once its link has none.
- **The base rate alone was an overload**: 250/s on each of 60 ledgers is half the peak. It is now 3,000/s for the network.
- **A link that resumed reported the outage's length as its delay**, and new messages took detours of 17 s to avoid a wait of 2 s. It reports the wait of a new batch now.
- **Timeouts that a stop explained degraded their path** for 4 s after it.
- **The relayer paced by the sender's block time.** The small batches of an outage then took as long as full ones: 97 messages with 10 s to spare expired in `deadlines-long-outage`. They count by their bytes now.
- **One duplicate counted as a queue**, and every outage ends with a few. That 10-minute backlog took 42 s. Now a quarter of the resends must be duplicates.
- **A late reverse link sent new messages on detours**, although it delays only acknowledgements.
- **A stop counted as confirmed after one round trip, even without traffic.** A false report then let a later burst with short timeouts expire. It now needs an unanswered probe.
- **`status` said that the source had dropped a withheld message.**
- **An idle source made one block per finality delay**, by reading, so its resends would have been bursts. Paced resends ask for continuous blocks.
- In the reference network with a lossy hub, I suspected the scheduler of seconds per block. In virtual time at 1,500 messages/s it takes about 1 ms per replica and second.

## Real processes

Single runs on a shared machine that was always busy, so every rate grew slowly.

| Scenario | Size | Result |
|---|---|---|
| `hub-failover` | 9 ledgers, 2,000/s, 15 s window | New messages 198 ms; the last held one 12.9 s after one floor |
| `hub-lossy` | 9 ledgers, 2,000/s | 248 ms from 15 s on |
| `hub-limited` | 14 ledgers, 6,000/s | 158 ms from 15 s on, with 19 retries |
| `deadlines-long-outage` | 10 ledgers, 2,000/s, 70 s | No avoidable expiry, and 205 ms on other paths |
| `deadlines-outage` | 10 ledgers, 2,000/s, 30 s | No avoidable expiry, and 166 ms on other paths |
| `destination-outage` | 10 ledgers, 2,000/s, 2 minutes | No expiry. Missed: new messages 726 ms until 7 s after the outage. 47,207 drained in 22 s, against 6.5 s |
| `transit-outage` | 10 ledgers, 2,000/s | Missed: new messages 682 ms, by detours of 0.6 s until 6 s after the outage. 13,745 drained in 17 s, against 3.3 s |
| `link-outage` | 10 ledgers, 2,000/s, before the fix of the reverse link | Missed: 743 ms by detours, and 6.7 s against 2.2 s |

The scenarios with deadlines counted each message behind an expired one on its channel as an avoidable expiry. They now judge the first.

## Open

- After a 30 s outage on an idle network, the ramp and the floors take most of the time, so the drain misses 80% of the spare capacity. The model reaches that after the ramp; no real run has shown it.
- Ledgers behind a challenge window get a resent backlog at the rate that the ledgers before it allowed. New messages on that link wait if they cannot take it.

The relayers' pace is gone: [the receiver](batch-window.md) bounds a backlog.

## The start of the resends

A design review proposed to start a pace at the base rate, because the resends of `deadlines-outage` had saturated the second hub, and to count resends in the source's limits.

**The lower start is not in the product** (`experiments/resend-start/base-rate.patch`). The same pace sends the withheld messages of a short stop, and at 60% of the CPU it needs 8 s or more to double.
One run each on four shared cores, both with the receiver's window:

| Run | Former start | Base rate |
|---|---|---|
| Both relayers paused for 5 s; 6,000/s through a hub at about half of its capacity: p99 of the last messages from before the end | 7.1 s | 18.1 s |
| `hub-failover`, 10 ledgers, 8,000/s: last held message after one floor; new messages | 16.8 s; 638 ms | 17.2 s; 730 ms |
| `deadlines-outage`, the same: avoidable expiries; unaffected messages | 0; 1,402 ms | 1; 3,890 ms |

The load generator shares those cores, and was 0.3 to 0.5 s late in both runs of the last row, so its delays say little. No run had the reference network, on which the saturation was seen.
The held messages miss 15 s even with unlimited CPUs: a source with 12 s of finality applies the report of a stop 12 s late (`TestKnownIssueHeldMessagesOfASlowSourceMissTheirTarget`).

**Resends now count** in a queue's estimate, which is not replicated and needs no rules version. They add no debt, because their pace yields at 200 ms and a limit starts at 1.2 s. In the limiter's model, 5 s of resends at the whole
capacity made a source refuse 264 messages of a steady client at a reach of 2 s, and now none. At a reach of 0.5 s the counts are 144 and 137. That was not measured on real processes.

# Routing and resending by the state of links

## Problem

Under rules version 3, a route group learned of a failure only from its own overdue acknowledgement. With a 120 s window, a dead hub cost 637 s beside a hub with the same floor. One late
acknowledgement sent a stream back into a dead hub. The logic had seven kinds of group and ten known issues. Most had one of two causes:

- Each group kept its own memory of failures, so groups had to be retained, to copy routes and to share tests.
- A source could not tell an ordered message that waits at its destination from a lost one. Channel, overflow and blocked groups only served to guess that.

## The design

[docs/reference/failover.md](../../docs/reference/failover.md) has the rules. The state is a table of links per source, a record per stream and path, and *flights*: the messages of a group with one state and path.
A path has four conditions and a message six states. A group remembers no failure. The package has about 2,200 lines with its comments, so it is no shorter than `routegroup`.

One rule replaces probes before resends, their ramp-up and their extension: **a message is resent over its own path only once a later attempt there was answered, and over another only if that has a
better condition.** Links are FIFO, so the first half never repeats what is only delayed.

## Options

Only the chosen ones were built, unless a figure is given.

| Question | Chosen | Others, and why not |
|---|---|---|
| Waiting or lost? | The destination names the messages that it stores. That is one more notice, sent only if the message is still undecided at the next acknowledgement | Infer it from the unsettled predecessor: a lost successor is then found one per round trip. Groups per channel: 10,000 channels exceed any limit of groups |
| The time of an attempt | A first attempt has it in its record, and times rise with sequences, so a search finds any range. Resends share a flight for 1/32 of the round trip | A mark per second: 1,200 per group with a 10-minute window, in each saved state. A timer per message: a key write on every replica |
| Blame for a timeout | A condition per stream and path, and a count on its links that only ranks working paths | Counts on links alone: a working path whose links are each in another failed path never wins. Paths alone: a stream with a window learns nothing from a fast one |
| All paths are down | The one that answered last | Failure counts, as before: unanswered probes count for nothing, which is how a stream returned to a dead hub |
| A new ordered message behind a resend | Its first attempt is withheld, and it is resent in order with a token of its own | Send it into the failed path, as before: that fills a dead outbox and arrives as a duplicate. Let it overtake: early messages cost several executions each |
| Deadline order and channel order | The most urgent flight goes first, and pulls its predecessors. Beyond 64 of them it continues from the start of their flight | Sequence order: an urgent message waits for the whole backlog. An index by deadline: a key per message |
| The rate behind a reported stop | 12,000/s divided among the ledgers, while the new path works | 2,000/s per source caused a collapse on 60 ledgers (`overload.md`). Doubling until a link is reported as slow: that report needs 2 s of delay, which other messages then have too |
| One lost attempt | It degrades the path for 16 s | Resend in place, as before: a hub that loses half is then never left. The price is that one loss moves new messages to a path that may be silently dead, for one timeout |

## What failed first

- **The work of a move was the bitmap's size in bytes.** That depends on whether the state was saved in between, and a replica differed from its shadow in four tests. It is the cardinality now.
- **Withholding only behind a dropped predecessor never recovered.** With 512 KiB of `early_bytes` and 500 messages/s, 11,555 were in flight after 45 s. A drop notice arrives 2 s late, so the newest message
  always followed one that still looked sent. A notice now parks the channel's last message too.
- **One window of 32 unanswered resends per path** let a client whose resends were dropped use it up, and another client's messages waited over 10 s. It is per group.
- **A delay that grew on both paths** resent 17% of the messages: the path that was tried second looked silent, and the first still answered. A silent path now gets twice the lag of the late one. Under 1% are resent, at a fifth of that test's rate.
- **Timeouts behind a reported fault counted against every link of the path.** When a hub returned and drained, streams that never crossed it took a path that was 2.4 s slower. Such timeouts count against no link,
  and a suspected link is left only for the same floor.
- **The 8 s for a congested path** let messages with a timeout of 10 s expire beside a working hub. It is at most an eighth of the timeout.
- **A deferral notice stopped the timeout of a lost cancellation.** I found that by reading, not by the simulator.
- **A run of the reference network without a fault had 25,000 retries.** The timeout allowed 2 s for the acknowledgement, but a destination that only receives has interim blocks alone, and reads that timer a finality delay late.
  It showed only with interim blocks, which the lock-step tests have off by default. The timeout now has that delay. A regular block after each delivery would keep the shorter timeout, at a certificate each.
- **A hub that dies holds a whole window of acknowledgements.** Their messages have executed, time out one after the other, and have the earliest deadlines. They took the base rate from the held ones, and a new ordered message
  was withheld behind them. They go last now. Not on a fast path: few are affected there, and one that a short backlog had held would wait for the resends of every slow path.
- **32 records of paths per stream.** With 39 silent hubs before a working one, a message was unsettled after 30 minutes, because a forgotten failure looks like an untested path. Failed paths have 256 records of their own.
  Ranking detours by their links' timeouts needs no bound, but prefers a 10-minute window to a fast path that shares one suspected link.
- **Each report made each group search.** In a saturated reference network that was 12.5% of the replicas' CPU. Merging a ledger's reports for 500 ms would delay the failover, so the limit is per group, and a change of its own route is exempt.
- I planned reports that are repeated and expire. The leaders log each change once instead, so an answered probe refutes a stop without clearing it.

## Figures

Single runs on a busy shared machine. "Before" is the parent of 60dc605d, under rules version 4.

| Measurement | Before | After |
|---|---|---|
| A 30 s window, messages sent from 15 s after the hub's death | 380 of 3,762 expired, 2,006 were 10 to 46 s late (635ed7f) | None; at most 313 ms |
| A destination pauses for 5 s after a failover | 1,119 of about 1,600 over 5 s late (635ed7f) | None of 1,604 |
| `BenchmarkSource`, 10,000 channels and three timeouts: `Apply` per message, mean of 6 | 9.7 µs | 8.5 µs |
| The scheduler's part of that, by the profile | 1.8 µs | 0.35 µs |
| `BenchmarkReplay`, reference flows: the scheduler's part of all samples | 2.19% | 2.15% |

Half of that last figure is the first search for each group's path. The whole of `Apply` there was 44 and 51 µs, and the unchanged `Prepare` 39 and 43 µs.

A hub with a twin dies under a 10-minute window, on 5 ledgers in virtual time, with half of the messages on 10,000 channels:

| Rate | Held | The last arrives after one floor and | Duplicates |
|---|---|---|---|
| 50/s | 30,000 | 12.7 s | 50 |
| 500/s | 300,000 | 114 s | 500 |

**The target of one floor plus 15 s thus holds only up to about 30,000 held messages on 5 ledgers, or 5,000 per source on 60.** New ordered messages wait as long for their predecessors. At the peak a hub holds
over a million, which would need 100,000 resends per second. A signal of a path's spare capacity would let the rate rise on an idle network. `backlog-pacing.md` adds one.

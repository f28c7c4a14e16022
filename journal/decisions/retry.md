# Retry state per lane, not per message

This is the logic up to rules version 3. `routing-by-link-state.md` has its successor.

## Problem

A source holds up to 3.5 million unsettled messages, and memory must not grow with them. It must notice a dead or lying hub
within seconds, must not double the load of a path that is only slow, and must find expired messages without an index entry
per message.

## Options

| Option | Why not |
|---|---|
| A timer and an attempt counter per message | A key write per message and retry, on every replica |
| One timer per stream | Messages of one stream may have different policies and pinned paths; a stuck one hides the others |
| Marks of (sequence, due time) per second | 1,200 marks per stream on a path with a 10-minute window, in the saved state |
| Lanes (chosen) | A lane is a stream's messages with one policy, one pinned path and timeouts within a factor of two. It has a bitmap and a few timers. Only its oldest message is read from disk, when a timer fires |

## Rules and their reasons

- **An acknowledgement carries the highest attempt number that it answers.** Links are FIFO, so when the probe is
  acknowledged, everything that was only delayed on that path has settled. Without the number, the first acknowledgement
  after an outage would start a resend of a backlog that is already draining.
- **Loss or stall.** If a later message was acknowledged over the same path, the oldest was lost and the lane resends in
  place. Otherwise the path is penalised. A rule based on the age of the last acknowledgement was rejected: at the moment a
  dead hub is detected, that age is about the same as in a healthy lane.
- **Penalties** add up over the links and intermediate ledgers of failed paths, because the source cannot tell which part
  failed. Counting only whole paths would try hundreds of paths through the same dead hub first.
- **The way back** is a second attempt of a new message over the preferred path, so no message waits on the test. The
  interval doubles with each detour, which bounds the damage of a hub that passes only tests.
- **The budget is clocked by settlements**: 250 attempts per second plus three per message that a resend settled (`overload.md`). A fixed rate is either
  too slow for a backlog of millions or a storm when 60 ledgers use it at once.
- **Expiry** scans from the oldest message and stops at the first that is younger than the lane's shortest timeout. The
  timeout class in the lane's key keeps that scan short when timeouts differ.
- **Expired messages move to a settlement lane**, which has the same probe and resend logic over the settlement link, so
  settlement needs no second retry mechanism.

## Two faults found by review

- **The budget's debt had no bound.** A probe is sent without tokens and was charged anyway. At a base rate of 250 per second, 32 lanes with
  1 MiB messages on a failed path stopped the resends of every other lane: 1 of 100 lost messages executed in 30 s. An attempt is now
  charged only while the balance is positive (`TestProbesOfAFailedPathDoNotStarveOtherResends`).
- **The allowance for congestion assumed an acknowledgement every 2 s.** On a path with a floor of 160 s they are 6 s apart, and a delay that
  grew to 10 s caused 57 repeated attempts of 80 messages. With the path's own interval there are none (`TestCongestedSlowPathIsNotRetried`).

## Probes of a slow path

After the simulator's schedules changed, seeds 880 and 2778 of 10,000 had unsettled messages 125 minutes after the last fault. The only working path had a 10-minute window, and ordered
channels spanned several lanes. A probe of one message arrived, waited for a predecessor in another lane and was not acknowledged, so each step of the chain cost one or two round trips of 20 minutes.

A later probe now has one message per 15 s of its round trip, up to 64, from the same budget. The simulator's timeout is unchanged. The cause remains for lanes with more messages: a source cannot tell a waiting
probe from a lost one. An acknowledgement of arrival would fix that, but is a new statement in the format.

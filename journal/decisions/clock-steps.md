# Steps of most clocks

## Problem

Block time followed the median of the wall clocks at once. Windows and deadlines count block time, so a forward step of
most clocks shortened them. With every clock stepped by 4 s, a message crossed a link with a 6 s window in 2.4 s
(`TestClockStepShortensNoWindowAndNoDeadline` on 2c549c8). After a large step and its correction, blocks waited for the size of the step.

## Options

| Option | Result |
|---|---|
| Two times per block, one of them monotonic | Not built. Checkpoints and proofs carry one time, and other ledgers compare windows with it |
| Slew towards the clocks | Not built. At a rate that shortens no window noticeably, 48 hours take years |
| Never step | Not built. Drift and errors of measurement would need an operator sooner or later |
| Follow each step of up to 250 ms | Not built. Twenty steps of 200 ms are one of 4 s |
| A token bucket of 250 ms that refills at the drift bound, 200 ppm, and passes from leader to leader | Chosen |

A step that the bucket does not cover is not made in part. Block time already ran on the leader's monotonic clock, so refusing is
all that is needed while a leader runs. Three allowances bypass the bucket for 3 s: an operator's, the width of a new leader's
first estimate, and the time for which a leader's monotonic clock has provably stopped. Without the last, a pause of one virtual
machine for 450 ms would have needed an operator.

## Restarts

Monotonic time does not survive a restart of the whole group, and restarting is an operator's natural reaction to an alarm.
Blocks already stored each member's offset from block time. A leader now also writes an empty block when a refused step
begins, changes or ends, and the next start chooses among:

1. the time of a member that has not restarted;
2. the wall clocks plus the stored offsets, or the wall clocks alone, whichever is earlier and not before the last block;
3. the last block's time.

Two cases cannot be told apart from inside. Clocks that are set forward while every replica is down look like a longer outage, and
are followed. Clocks that were 4 s ahead and are corrected during an outage of 10 s look like clocks that are still ahead after 6 s:
the ledger serves 4 s behind and reports it. The kernel's boot ID and boot time would decide both unless the machines rebooted. [ledger-review.md](../reviews/ledger-review.md) adds them.

## Agents

A relayer timed optimistic deliveries by its wall clock. At +4 s it submitted one batch 11 times, and at −48 h it was late
(`TestRelayerClockDoesNotTimeOptimisticDeliveries` on 2c549c8). A leader's keep-alive now carries its time, and the relayer uses the highest
sample of the last 5 to 10 s. A signer ends a key's grace period by the later of that time and its own clock.

## What failed

- An accepted step first left the bucket as it was. In 2 of 8 seeds the ledger then stayed 21 and 41 ms behind the median,
  because a partitioned member's sample arrived later. Accepting now empties it.
- The simulator's tests of distant ledgers stepped the clocks after the start, so their ledgers no longer differed. They now start apart.

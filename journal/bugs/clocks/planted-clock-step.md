# No seed caught the planted bug `clock_step_shortens_window`

**Found by** CI.

**Symptom.** None of 600 seeds failed `window_short_in_true_time` with the planted bug.

**Cause.** Since rules version 3, a gap of more than about 1 s between a link's transactions is an outage, which no window counts. A followed step of 4 s or 48 h
makes such a gap. That leaves the steps of 250 to 500 ms. They must be forward, on the receiver, and during an open window, and someone must submit the batch early,
although a relayer waits on its monotonic clock. Only 15 of seeds 1 to 90 had both an optimistic link and a step of any size on any ledger.

**Fix.** The seeds with a forged claim end with a further stage, `runWindowClockStep`, which produces this case. It follows their last checks, so no earlier event of
any seed changes. The planted bug, the check and the seed count are unchanged.

**Failed attempts.** Further edits of the planted bug:

| Edit | Seeds that caught it |
|---|---|
| Outages count towards a window | 54, 58 and 86 of 120 |
| Also, the relayer polls instead of waiting | 54, 58 and 79 of 130 |
| Only a gap above 24 h counts | None of 120 |
| The first two, and the leader follows the highest clock | None of 80 |

**Tests.** Of seeds 1 to 120, 19 reach the stage with the planted bug, and 21, 31, 35, 47, 81 and 83 catch it. Without it, all 58 of seeds 1 to 300 that reach the stage pass.

**Cost.** A fifth of the seeds settle one more message and run the final checks once more.

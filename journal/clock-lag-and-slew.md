# A source that is behind, and a slew of most clocks

A model reviewer found both, and [describes their symptoms and causes](caveat-verdicts.md#the-three-new-known-issues). Both stay open:
`TestKnownIssueSourceThatIsBehindSetsEarlyDeadlines` and `TestKnownIssueSlewOfMostClocksAdvancesBlockTime`.
Unless a test is named, each figure is from one run of four replicas in virtual time. No attempt reached the simulator.

## Backward steps

After 20 backward steps of 200 ms and their correction, block time is 4 s behind. Two changes of `updateLeaderClock` were built.

| Attempt | Gain | Failure |
|---|---|---|
| Allow a forward step of up to `lostTime` | No lag after the correction, also with a restart of the leader after each step | The lag is 4 s until the correction. The ledger follows a step above 250 ms, which is wrong if the small ones were right, and expires messages in flight either way. `TestSavedTimeFromBeforeBackwardStepsAllowsNoForwardStep` fails in 8 of 8 seeds |
| A second token bucket, for the backward steps that the leader's own wall clock confirms | The lag is 199 ms before the correction and 0 after it. The known issue's message does not expire early | `TestSlewOfTheLeadersClockNeedsNoOperator` fails in 4 seeds, with block time 1.75 s **ahead**. Monotonic clocks that are 500 ppm fast leave it 484 ms ahead after 30 minutes, instead of 1 ms. At 1% on the leader, a block is final early |

The second attempt therefore shortens windows. With a restart of the leader after each step its lag is still 4 s, because no frame carries that bucket.

Not tried: charging only discontinuities between the leader's wall clock and its monotonic clock, with a bucket that the next leader inherits. It would not cover a suspension.

## Slew

`CLOCK_MONOTONIC_RAW` was modelled by giving each replica's `Elapsed` a rate of its own. The runtime was not changed, and no real clock was slewed.

| Clocks | Block time minus true time |
|---|---|
| All slewed by 1/12 for 24 s, as today | The test group's check fails: a block is applied 2 ms before the end of its finality delay |
| The same slew, all replicas on exact raw clocks | 250 ms, and the other 1.75 s are reported |
| The same, only the followers on raw clocks | As today |
| The same, only the leader on a raw clock | 2 s, unreported. Probably the followers' faster clocks count as a suspension of the leader |
| Right wall clocks, all raw clocks 500 ppm slow, 30 minutes | **−484 ms**, reported |
| The same, but 500 ppm fast, or only the leader's slow | At most 1 ms |

So the raw clock fixes the slew once the whole group uses it, and these mixed groups are no worse than today.
But NTP removes an oscillator's error from the monotonic clock, and not from the raw one. On hardware that is slow by more than the drift bound of 200 ppm, a ledger with right wall clocks
would keep falling behind, and set early deadlines without any fault. A slew that corrects wrong clocks would leave it behind too. The change was not made.

Not tried: the raw clock, scaled by a long-term estimate of its rate.

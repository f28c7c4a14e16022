# With a slow oscillator on the leader, followers applied blocks early, and a lease read was stale

**Found by** a model tester, who saw that a changed test of the monotonic clock no longer covered its first five minutes. The cause came with 5b3676e6, so no release has the bug.

**Symptom.** In virtual time, a leader's oscillator was 300 or 500 ppm slow and its system clock right. With frames of 5 to 30 ms, a follower applied a block before the end of its finality delay,
after 7 to 130 s. With that check turned off, a lease read at 20 ms missed a block that a follower had applied. That also took a caller whose clock was behind, because a caller's later time causes a Raft round.
Nothing failed at 190 ppm, without a delay of the frames, or with slow followers.

**Cause.** `monotonic.Clock` [omits NTP's correction](slews-and-small-steps-shorten-delays.md) until that has lasted five minutes. A replica narrowed its bounds of a peer's monotonic clock as if the two differed by at most 200 ppm.
So its lower bound of the leader's time crept ahead of that time, until a sample contradicted it. That takes an error of one frame's delay.

| Option | Result |
|---|---|
| Start from the kernel's frequency correction | Argued. chrony slews through the same fields, and the estimate also falls to 0 after one slow second |
| Raise `DriftDivisor`'s rate everywhere | Argued. Block time could then gain 730 ms in 10 minutes instead of 370 ms |
| **Allow 800 ppm between monotonic clocks only** | Chosen. All 24 cases pass: frames of 0, 5 and 30 ms, 0 to 500 ppm, on the leader or on its followers, for 280 s |

**Fix.** `MonotonicDriftDivisor` applies to the bounds of a peer's monotonic clock, the echo, the detection of a suspension and the read lease. Wall clocks and the step limit keep 200 ppm.

**Test.** `TestSlowOscillatorOfALeaderCausesNoEarlyBlockAndNoStaleRead` fails in both cases without the fix. No real oscillator was slow.

**Cost.** A read lease is 0.06% of the finality delay shorter. A follower's bounds widen by 0.08 ms per 100 ms without a better sample, instead of 0.02 ms.

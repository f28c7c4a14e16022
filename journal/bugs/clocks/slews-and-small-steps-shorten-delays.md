# Slews and small clock steps shortened finality delays and challenge windows

**Found by** a model reviewer, who saw that a1e6c6b9 had narrowed NO-PARTIAL to block time instead of making it true. The promise has its earlier words again.

**Symptom.** In virtual time, a slew made a block final up to 0.33 ms early, and three steps of all clocks by 80 ms each shortened a window. The documented bound for a 10-minute window was 970 ms:
250 ms for steps, 120 ms for drift and 600 ms for a slew.

**Causes.** `monotonic.Clock` passed any rate up to 0.1% above the raw clock's, so that NTP's correction of the oscillator would pass. A block had a `ClockStep` only for a step above 250 ms.

| Option | Result |
|---|---|
| Lengthen every delay by 0.1% | Argued. 600 ms of overhead behind a 10-minute window |
| Count the slower of the two clocks | Argued. An oscillator that is 45 ppm slow adds 27 ms to that window, and one beyond 200 ppm [falls behind for good](../../decisions/clock-lag-and-slew.md#slew) |
| Record the used part of the step limit at each change of leader | Argued. It is 250 ms after a restart of the group, so each handover would add that much |
| **Pass only a rate that has lasted, and record the steps that exceed the drift** | Chosen |

**Fix.**

- The monotonic clock runs at most at the raw clock's rate, plus the least gain that the system's clock had in a period of five minutes. ntpd's longest slew lasts 256 s, and a rate above 0.06% never counts. A slew thus becomes steps of block time.
- A slew goes unnoticed for up to 1 ms, so finality waits 0.2 ms more, for the leader's clock and the replica's own.
- Steps that exceed 0.02% of the elapsed time by over 2 ms are the next block's `ClockStep`, which earlier releases also keep out of the windows.
- Frequent steps would have let `ClockSteps.Total` grow without a bound. From rules version 5 it covers at most two windows.

**The assumption.** It is the trust model's: only a minority's clocks are wrong. A majority's clocks may also be stepped and slewed. If they all run fast by under 0.02%, or by up to 0.06% for over five minutes,
the machines see what they would see with right clocks on slow oscillators. A rule that lengthened the window for the one would add the same time to every message of the other.
A window is measured across machines, so it also has the error of that measurement: at most 3 ms in the tests of steps, and 6 ms in those of slews.

**Tests.** `TestSlewShortensNoDelayAndNoWindow` and `TestSmallClockStepShortensNoWindow` failed without the fix, in 6 of 12 and 8 of 8 seeds. `TestSlewOfMostClocksIsReportedAsAStep` passed seeds 1 to 100.
`TestSlewGainsNoTime`, `TestDriftLengthensNoWindow` and `TestRepeatedClockStepsLengthenAWindowByABoundedAmount` are new. The simulator's check of windows no longer allows 250 ms plus the drift. No real clock was slewed.

**Cost.** 0.2 ms per finality delay. After a step, the open windows end later by its size, and by that of other steps in the last two windows.
In a process's first five minutes its timers lack the correction of a slow oscillator, and block time follows the clocks by steps.

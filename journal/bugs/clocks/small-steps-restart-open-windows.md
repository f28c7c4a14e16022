# After one large clock step, each small one restarted every open window

**Found by** a model tester (the core), on real processes. [The recording of small steps](slews-and-small-steps-shorten-delays.md) caused it, and 54749450 passes.

**Symptom.** After an accepted step of 10 minutes, or a reboot of 40 s, the clocks moved by 5 ms every 3 s. No claim of an optimistic link with a window of 8 s matured, and its messages expired.

**Cause.** The state had only the sum of the recent steps and the time of the last one. Every window that a small step fell into was thus moved by the large step too, up to the small step's time.
The sum kept the large step for about twice its size.

| Option | Result |
|---|---|
| Store the cumulative sum in each claim | Exact, but `ClockSteps.AdjustStart(start)` is released, and other protocols call it with a time alone |
| **Keep up to 16 steps apart, and merge the smallest** | Chosen |

**Fix.** Under rules version 5, `ClockSteps` is a list. A window ends later by the steps that it spans, plus at most one merged step. A large step is merged only among 16 larger ones.
Earlier rules cannot change, so a leader records small steps only from version 5 on. Until `activate-rules`, small steps shorten a window by up to 370 ms, as in 54749450, and the simulator allows that for those versions again.

**Test.** `TestWindowEndsLaterOnlyByTheClockStepsThatItSpans` replaces a test of the sum's bound. The tester's script fails before the fix and passes after it.

**Cost.** Up to 16 pairs of numbers in the state, while steps are frequent.

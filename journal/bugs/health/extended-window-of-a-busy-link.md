# `health` blamed the relayers for an extended window if the link delivered

**Found by** a model tester (protocols and bounds), on real processes.

**Symptom.** After an outage of 25 s, a busy optimistic link was `stuck` with `relay_late` for about one window, in 20 of 20 reports. Every message executed.

**Cause.** An [extended window](extended-window-reads-as-late-relay.md) counted as the cause only if the receiver had accepted none of the sender's batches. The sender releases them every 5 s, so a link that delivers always has some.

**Fix.** The window also counts if the accepted batches span under 15 s beyond the finality delays, so a cursor that stays away is still reported. The overviews lack the times of those batches, so the span is estimated from their share of the outbox and from the last acceptance.
The tester suggested comparing the window's end with the oldest batch. That also holds for a cursor that stays away, so I did not use it.

**Test.** Two cases of `TestDiagnose`. The tester's script passes.

**A second tester** showed that the estimate failed at the end of a burst, in 11 of 40 reports: it took the batches to be spread until now. A stalled link's overview now has the time of its newest batch.
One report in 40 remained, for the last batch between its acceptance and the next cursor. That is no longer a fault. Both are cases of `TestDiagnose`.

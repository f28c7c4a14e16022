# A damaged segment blocked the proofs of later segments

**Found by** a model tester (operator's tools), on 428c1a6. It was a regression of 285cdce.

**Symptom.** With a wrong first byte in the segment before a gap, `proof --archive` failed for every later segment.

**Cause.** A lookup scans a segment before a gap, in case a backup has restored its end, and returned that scan's error at once.

**Fix.** The lookup falls back on the segment's index, and continues. The error is reported only if no segment has the message. The first fix stopped at the end of an incarnation's directory, as a second model tester showed.

**Tests.** `TestUnreadableSegmentDoesNotHideLaterOnes`, `TestUnreadableSegmentDoesNotHideALaterIncarnation`.

**Cost.** None.

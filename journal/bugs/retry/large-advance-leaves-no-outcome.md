# A large advance left every later message without an outcome

**Found by.** A model tester (evidence and API). A review found the blocked stream by reading.

**Symptom.** After an `Advance` by more than 2^32 the destination refused every attempt, expiries included. After an advance to that limit, one
delayed message blocked all later ones.

**Cause.** The source accepted up to 2^62, and the destination only 2^32 above its number of outcomes.

**Rejected.** Trusting the attempt's watermark: one forged attempt could close a stream. A higher limit at the destination: a forger reaches whatever
a source can, so the next `stream advance` would exceed the source's limit again.

**Fix.** Under rules version 3 the source skips fewer than 2^32 sequences per incarnation, or goes to one above the highest that the destination has
acknowledged. The destination also accepts up to 4,096 above its highest decided sequence.

**Test.** `TestAdvanceIsRefusedUnlessTheDestinationAcceptsItsSequence`, `TestAdvancePassesForgedSequencesAtTheDestinationsLimit`.

**Cost.** If forged messages took sequences above 2^32 and their acknowledgement was lost, `stream advance` is refused. A stream that was advanced too
far under version 2 stays so until its source is restored.

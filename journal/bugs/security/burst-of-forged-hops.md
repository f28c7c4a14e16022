# A burst of forged hops passed the limit of its link

**Found by** a model review (KJ26).

**Symptom.** A destination admitted 32,000 invalid signatures at once, four times its link's burst. Checking them delays its other links.

**Cause.** A link was charged only when its batch was applied, a finality delay later.

**Fix.** At admission the leader verifies one upstream hop per 512 signatures, at random intervals, and charges 512 for each forged one. The block's
exact count replaces that estimate, so the mean rate is as before. A link without forged hops is never charged, and neither are the packets that a
revocation makes free to refuse.

**Rejected by argument.** Charging every hop until it is verified would slow a busy honest link for good. Verifying all at admission would move that
work to the event loop.

**Not fixed.** Replayed genuine hops. An honest hub repeats a hop in every batch that has one of its packets, and its backlog has any number of valid
hops. A limit on them would delay that backlog. Only a link's `rate_limit` bounds them.

**Tests.** `TestBurstOfForgedHopsIsLimitedBeforeItIsApplied`, `TestBurstWithFewForgedHopsIsNotDelayed`, `TestKnownIssueBurstOfReplayedHopsIsAdmitted`.

**Cost.** The leader's event loop hashes the packets of each sampled batch. That was not measured.

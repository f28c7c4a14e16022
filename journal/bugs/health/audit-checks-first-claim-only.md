# The audit checked checkpoints of equal time against one claim

**Found by** a model reviewer (block-time.md).

**Symptom.** A batch that was accepted before the end of its window passed the audit, if an earlier checkpoint had the same time and an older claim.

**Cause.** A hop's events name its checkpoint only by time, and the auditor kept one claim per time.

**Fix.** It keeps every accepted claim, and checks a hop against the latest of those that were accepted by its arrival. If that one is too young, its own batch came
early, so the rule has no false alarm.

**Tests.** A new case of `TestEachViolationIsDetectedInEveryInterleaving`.

**Cost.** One slice per checkpoint instead of one number.

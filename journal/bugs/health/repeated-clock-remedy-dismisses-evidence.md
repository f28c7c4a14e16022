# A repeat of the remedy for clocks dismissed evidence of a rollback

**Found by** a model tester (the operator's tools), by reading. The test reproduced it on real processes.

**Symptom.** `health --json` lists one remedy in several rows. The first run of `ledger skip-witness WITNESS --ledger LEDGER` skipped the comparison of the times.
If the witness then contradicted the ledger, the second run dismissed that evidence for good.

**Cause.** One command declared either that the clocks are right or that evidence is forged, depending on what the leader waited for at that moment.

**Fix.** The remedy has the new flag `--clock-only`, with which a leader skips nothing else.

**Test.** `TestRepeatedRemedyForClocksDismissesNoEvidence`, which failed before. A test of `health` expects the flag too.

**Cost.** One flag. A repeat exits 1.

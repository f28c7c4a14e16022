# The remedy for a witness's slow clock also skipped the rollback check

**Found by** a model tester (witnesses).

**Symptom.** A rolled-back ledger with right clocks waited after a reboot, because its witness's time was behind. After the printed
`ledger skip-witness` it served and reused an ID, although that witness answered with a claim of a lost block.

**Cause.** No answer is checked during the time check, and the skip ended both checks.

**Fix.** The skip of a witness that blocks by its time ends only the comparison of the times.

**Test.** `TestSkipOfAWitnessWithASlowTimeKeepsItsRollbackCheck` fails without the fix.

**Cost.** If that witness stops before its next answer, the ledger needs a second skip.

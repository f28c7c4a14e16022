# An interrupted restore could not be repeated after it had skipped an incarnation

**Found by** a model tester (restore), beside a ledger of 635ed7f.

**Symptom.** Step 4 of `ledger restore --from` was killed after it had signed a second incarnation. Its repetition exited 1, and advised `down` and another restore of a ledger that served.

**Cause.** The progress record named the skipped incarnation until the command's end, so the repetition took it for that of another restore.

**Fix.** A record of the previous incarnation counts if that is one which the command skips. Writing the record before the signature would leave a window in which it names an incarnation that does not exist.

**Test.** `TestRestoreThatWasInterruptedAfterASkippedIncarnationIsRepeated`.

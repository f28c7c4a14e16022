# A dismissal of one witness's evidence disabled that of the others

**Found by** reading, and reproduced by a model developer.

**Symptom.** One witness of a rolled-back ledger had a forged batch, and another a lost one. After `ledger skip-witness` of the first with `--ledger`,
the ledger served for good, although the second showed it the lost batch.

**Cause.** A dismissal recorded one time for all witnesses. A stopped ledger also recorded no further batch, and its poll for batches ends a minute
after the restart.

**Fix.** A dismissal names its witness by one more hash, so its encoding is unchanged, and the ledger keeps a time per witness. A ledger that a batch has
stopped records one batch of each witness, and serves only when all are dismissed. A dismissal that names no witness applies to all, as before.

**Tests.** The three in `internal/virtualnet/dismissal_test.go` fail without the fix.

**Cost.** A dismissed checkpoint stays dismissed at every witness that has the same one.

**A skip of two witnesses then dismissed only the first,** because the leader compared the names with that one alone. It now dismisses every named witness that stops the ledger, in one transaction
(`TestSkipOfTwoWitnessesDismissesBoth`, which was an expected failure). No block computes anything else.

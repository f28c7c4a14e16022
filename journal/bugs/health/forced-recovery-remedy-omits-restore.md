# The remedy for a majority of empty disks omitted the restore

**Found by** a model tester (the operator's tools).

**Symptom.** Two ledgers each kept one old disk. After the forced recovery that `health` printed, a second message executed under a used ID.

**Cause.** The remedy relied on rollback detection, which finds nothing if all witnesses have lost the same period.

**Fix.** One `ledger restore` of all ledgers with a majority of empty disks precedes the start.

**Tests.** `TestRemedyNamesEveryEmptyLedger`, `TestRemedyKeepsTheBlocksOfASuspendedReplica`.

**Cost.** A restore and its reconciliation, unless the operator knows that a disk has every block.

# An undetected rollback executed a message twice

**Found by** a model tester (restore), on ea271bc. The manual admitted it.

**Symptom.** A destination started from old disks while it could not reach its witness. One message executed again, and another went from `executed` to `expired`, with a valid proof of each.

**Cause.** The leader served 5 s after its start, with or without an answer.

**Fix.** After a majority's restart, a leader serves only once the answer of every witness agrees with its state. Any refusal of an answer keeps it waiting; all but two used to count as agreement.
A waiting leader answers queries, so ledgers that restart together do not wait for each other. `health` names the missing witness, and `ledger skip-witness` overrides the wait.
A block after each member's start tells the group that a majority has kept running, so a leader change or a rolling restart needs no witness.

**Rejected.** Waiting for one witness: it may be the one that did not see the lost blocks.

**Tests.** `TestLedgerWaitsForTheOnlyWitnessThatSawItsLostBlocks` and `TestUnreachableWitnessDelaysServiceAndStopsTheLedgerLater` fail with the timeout put back.
`TestLedgersThatRestartTogetherServeAtOnce` and `TestIdleLedgerRestartsItsReplicasInTurnWithoutItsWitness` bound the cost.

**Cost.** A dead neighbour keeps a restarted ledger down until the operator acts, and with it the restarted ledgers behind that one.

**Not fixed.** [A rollback that no witness saw](../consensus/undetectable-faults.md).

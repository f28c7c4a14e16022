# A restored ledger served its old incarnation

**Found by** a model tester (restore), on ea271bc.

**Symptom.** A leaf and its hub were restored together on hosts that lacked the revision's file. The leaf reused an ID, and a payment executed twice.

**Cause.** The hub answered the leaf's query from its old registry before it had heard from its own witness. A single restored ledger did the same after 5 s without its neighbours.

**Fix.** Each answer reports how far the witness, and the ledgers behind it, have come with their own witnesses. An answer counts once all of those have been confirmed. A stage depends
only on answers, never on service, so there is no cycle. A witness that has lost blocks confirms nothing.

**Rejected.** Answering "not ready" while waiting: neighbours that restart together would wait for each other.

**Tests.** `TestLedgerThatIsRestoredWithItsOnlyWitnessDoesNotServeItsOldIncarnation`, `TestWitnessThatLostBlocksItselfConfirmsNothing`, `TestRestoredLedgerWithoutTheRevisionWaitsForItsNeighbour`.

**Cost.** A new kind of frame. A witness of ea271bc sends no report and counts as serving.

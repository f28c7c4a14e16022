# A restore never ended if a source installed the ledger and its restore in one block

**Found by.** A model tester (restore).

**Symptom.** The restored ledger refused every message of that source for good, expiries included.

**Cause.** `startIncarnations` recorded stream ends only for the ledgers of the registry before the block.

**Fix.** Under rules version 3 it compares each ledger of the new registry with the incarnation of the recorded ends. A network that is stuck in this
way recovers with the revision that activates the version.

**Test.** `TestStreamEndsAreRecordedForALedgerThatIsAddedAndRestoredInOneBlock`.

**Cost.** None.

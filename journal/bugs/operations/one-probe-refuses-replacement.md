# One late probe refused or discarded a replacement

**Found by** a model reviewer.

**Symptom.** With 32 tests of test/operator at once on 2 cores, 5 of 8 calls of `proposeReplacement` counted too few current replicas in a network
without a fault.

**Cause.** The quorum check probed each replica once, for 2 s. The same check discards an interrupted replacement.

**Fix.** The check is repeated for 10 s. One round must still find the whole majority.

**Test.** `TestReplacementWaitsForAReplicaThatMissesAProbe`, which failed 3 of 3 runs before.

**Cost.** A refusal for a missing quorum or a port in use comes 10 s later.

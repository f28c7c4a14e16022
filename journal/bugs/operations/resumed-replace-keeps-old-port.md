# A resumed replacement left the replica on its old ports

**Found by** a model tester (operator tools), on ea271bc.

**Symptom.** The replica was started between the proposal and its commit, and nothing could dial it afterwards.

**Cause.** A process ignored a change of its own address.

**Fix.** The process restarts its role itself, under the same lock and process ID, when a committed revision moves or replaces it.

**Tests.** `TestInterruptedReplacementResumes`.

**Cost.** None.

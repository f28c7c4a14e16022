# Added processes on a rebuilt machine counted as running from the operator's directory

**Found by** a model tester (operator tools), as a lead.

**Symptom.** A single machine ran from the bundle of a restored operator's directory. Rotating the keys of added attestors failed at the activation, instead of waiting for a bundle.

**Cause.** Every added or replaced local process counted as resident, although that bundle had it. So `up` and `registry resume` could also start it from the operator's directory.

**Fix.** `bundle` records such a process in `bundled-processes/`. The record ends with the process's next replacement.

**Test.** `TestAddedProcessesOfARebuiltMachineRunFromItsBundle`.

**Cost.** None.

# `bundle` forbade the next start of a running replica

**Found by** a model tester (operator tools), on d6840f4.

**Symptom.** A host's only replica ran from the operator's directory and was replaced. After `bundle --all-hosts`, `restart --rolling` stopped it, and
nothing could start it.

**Cause.** A replaced replica never counted as having run there, and the restart did not check that it could start what it stopped.

**Fix.** It counts once it has started there after its replacement. The restart checks every selected process before it stops the first.

**Tests.** `TestBundleKeepsAReplacedReplicaInTheOperatorDirectory`, `TestRollingRestartStopsNoProcessThatCannotStartAgain`.

**Cost.** None.

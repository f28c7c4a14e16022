# `rotate-authority` missed processes on other hosts

**Found by** a model tester (several hosts), on ea271bc.

**Symptom.** It exited 0 while one host ran, and after the procedure no ledger served.

**Cause.** It looked only at the lock files of the operator's directory.

**Fix.** It also connects to every process's address, and refuses if one accepts. A host that it cannot reach counts as stopped, so that a lost
machine does not block the recovery from a theft.

**Tests.** `TestOperatorDirectoryRunsNoBundledProcess`.

**Cost.** Up to 2 s for every 32 processes on silent hosts.

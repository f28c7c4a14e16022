# `up` did not wait for replicas that already ran

**Found by** a model tester (operator tools), on ea271bc.

**Symptom.** It exited 0 while three replicas were recovering and their ledger served nothing.

**Cause.** Only the processes that it started were awaited.

**Fix.** It waits for every selected one. With a partial selection it used to give up after 10 s with exit code 0. Now it does so only if the replica
says that it knows no leader, or its ledger does not serve. A first version waited whenever the ledger served, and so could not start a replica behind
a partition.

**Tests.** `TestUpWaitsForReplicasThatAlreadyRun`.

**Cost.** `up` fails after its timeout if a selected replica is paused.

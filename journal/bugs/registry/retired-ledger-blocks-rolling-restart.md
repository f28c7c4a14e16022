# A retired ledger that could not serve failed commands that did not name it

**Found by** a model tester (the operator's tools). It was a regression of the [fix that upgrades retired replicas](upgrade-stops-retired-replicas.md).

**Symptom.** A ledger lost 3 of 4 disks and was retired, and its replicas kept running. `restart --rolling` failed after its whole timeout, `up` waited 10 to 14 s,
and `host replace` advised a restore. One paused replica of an intact retired ledger failed the first two as well.

**Cause.** The commands knew two states of a retired ledger, serving and stopped. Replicas that run and never become ready were waited for like those of an active ledger.

**Fix.** A command without names asks each retired ledger once whether a majority is current.

| Command | If it is not | If it is |
|---|---|---|
| `up` | Waits for none of its replicas, and ignores a failed start | Waits only for those that it has started |
| `restart --rolling` | Restarts them without a quorum check or a wait, because `activate-rules` checks their release | Restarts the replicas that are not current first, which resumes a paused one. Skips one that its group has needed for 3 s, as for a paused member on another host |

`host replace` refuses without `--force` to discard a disk with which a retired ledger could recover, and asks for no restore of it.
The first version ignored a ledger of which a majority had no original disk. A model tester showed that this discarded the last disk in silence, although a forced recovery needs only that one.

**Tests.** `TestRetiredLedgerWithLostDisksFailsNoUpOrRollingRestart`, `TestPausedReplicaOfARetiredLedgerFailsNoUpOrRollingRestart` and `TestReplacementOfTheLastDiskOfARetiredLedgerNeedsForce`.

**Cost.** A replica that does not answer costs one probe timeout of 2 s in `restart --rolling`, and two in `up`.

**Drains.** A model tester showed the same for `host drain`: with one replica stopped or paused, it waited 30 s for a retired leader's handover, and failed. A drain now includes a retired ledger's replica only while all of them answer.
`TestRetiredLedgerThatRunsInPartFailsNoDrain` failed without that. Why the two running followers did not take over is not established.

A model tester (the core) then showed that both commands called a host unknown if such a replica was its only process, and that `host resume` left the replica drained.
The host is now known, and `host resume` also asks the omitted replicas, without failing for a silent one (`TestHostWithOnlyAReplicaOfAPartlyStoppedRetiredLedgerResumes`).

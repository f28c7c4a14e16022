# After a power loss in a rolling upgrade, the ledger refused both builds

**Found by** a model tester (this round's fixes), on real processes. It came from [the record of the build](edited-build-after-a-power-loss.md).

**Symptom.** Two of four replicas ran the later build when the power failed. Whichever build then started the ledger, a replica exited and said to stop the ledger and start it with the other one.
With three upgraded, the one refusal still stopped the ledger in 2 of 3 starts.

**Cause.** The check is per replica, but the error's remedy was per ledger. And a replica exited as soon as its own poll was complete, while its peers still needed its second answer.

| Option | Result |
|---|---|
| Accept a build that any member has run | Two replicas of an edited build would replay what only the other two had confirmed. Rejected on paper |
| Never exit, and wait for a fence | `up` would time out without naming the build. Not built |
| **Go on polling for 5 s, then exit with a remedy for this replica** | Chosen |

**Fix.** A replica that cannot replay alone postpones its join, and still answers polls. If a majority has its own build, that majority elects a leader, whose fence admits the replica.
Otherwise the error says to leave the others running, and to start this one with its build. Each such start removes one refusal and adds none. The conditions of an unchecked replay are the same.

**Tests.** `TestReplicaOfAnotherBuildJoinsAMajorityThatStartsWithIt` and `TestEachReplicaStartsWithItsOwnBuildAfterAPowerLossInAnUpgrade`.
On real processes, `up` of the later build served with three upgraded. With two, a following `up` of the earlier build did, and the rolling upgrade then finished.

**Cost.** A refusal comes at least 5 s later. A ledger without a majority of one build needs both executables. So does one whose refusing replica alone has the last log entry, because the others cannot campaign without it.

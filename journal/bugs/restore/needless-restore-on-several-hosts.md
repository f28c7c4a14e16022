# Nothing refused a needless restore on several hosts

**Found by** reading the design of the restore. A restore of a ledger that has lost nothing starts an incarnation, closes channels and leaves outcomes unknown. One machine refused it.

**Cause.** The operator signs in step 2, when the replicas are stopped and their disks are on other hosts.

**Fix.** Step 2 asks a running replica of another ledger on each host, which inspects the stopped replica's disk in their common directory. Earlier releases do not answer, and their disks count as lost.

| Option | Verdict |
|---|---|
| Refuse in step 3 or 4 | Too late: the revision is committed |
| Leave the replicas running until step 2 | A running replica could take the restore on its present disk |
| A step on each host before step 2, with output for the operator | It covers containers, but breaks the documented steps |

**Tests.** `TestNeedlessRestoreIsRefusedOnSeveralHosts`. Containers and stopped hosts still have nobody to ask: `TestKnownIssueNeedlessRestoreIsSignedIfNoReplicaRunsOnItsHosts`.

**Why that stays.** In step 2 no process that can read those disks runs, so the command has the same inputs whether they are intact or lost. It can sign in both cases or refuse in both, and the latter refuses every true restore in containers.
A later step cannot decide either: each host sees only its own disks, and the replicas that could compare them start with the signed revision. Only the third option gives step 2 another input.
The needless restore keeps those disks and every block that they have applied.

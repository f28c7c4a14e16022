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

The needless restore keeps those disks and every block that they have applied.

## Attempt: sign in step 4

In step 2 no process that can read those disks runs, so the command has the same inputs whether they are intact or lost. `experiments/deferred-restore-signature` (a patch for 19a6b123) therefore keeps the four commands, and moves the signature.
If the unknown disks could make the restore needless, step 2 only runs its checks. In step 3 each host inspects its disk, installs the backup if necessary, and starts its replica with the result in its status. Step 4 counts the intact disks, and signs or refuses.

It ran on real processes, with one replica on each host. The patch has these tests.

| Case | Result |
|---|---|
| Four intact disks | Refused without a new incarnation. The next ID follows the last |
| Four lost disks, or three and a survivor | Restored, with the survivor's blocks |
| Volume snapshots that are newer than the backup, if step 3 starts an original as it is | **They serve, and reuse `b/a/inbox/1`.** Today step 2 has signed by then |
| The same, if step 3 marks each disk as a copy, as the patch does | No ID is reused |
| Four intact disks with that mark | **After the refusal, `up` no longer starts the ledger.** It needs a forced recovery |
| A second loss, and the same file | **Step 4 never signs.** The hosts take the first restore for the second, and report the wrong incarnation |
| Step 3 by mistake, without step 2 | It is no longer refused, which fails `TestRestoreFromAFileOnSeveralHosts` |
| Every ledger is stopped, as in the known issue's test | Still signed in step 2, because the hosts need the revision before they start |

By reading, a host with 54749450 also refuses step 3 without the signature, so a true restore would stop there during an upgrade.

**Why it was rejected.** To report its disk, a host must start a replica. Unmarked, that reuses IDs, which is worse than the bug. Marked, the refusal comes after a change, which the manual excludes, and its remedy is a forced recovery,
which reuses IDs on snapshots. The second loss looks repairable, with a record that does not name the incarnation; the other cases are not.

**What that proves.** No fix exists while step 2 signs. With the documented steps it must if every ledger is stopped, because the operator copies its revision to the hosts before step 3.
For one ledger the attempt proves less. A replica could start in a state that only reports its disk, until a revision or a cancellation arrives. That needs a new state, a command to end it, and upgraded hosts, and was not built.

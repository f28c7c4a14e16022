# Review of first starts, restore permits and recoveries without a member

A model that wrote none of 9a6fbb7e..1f2b8de8 operated that build as separate processes. It then wrote the fixes below, so those have had no second reader.

## Reused IDs

Each gave one ID to two payloads on real processes. Each test failed without its fix.

| Case | Cause | Fix | Test |
|---|---|---|---|
| The only replica beside the permit admits the revision on copies and dies; a forced recovery; a second rollback | The leader spent the permit only after it had applied the revision | It spends it first, and campaigns in the same event | `TestForcedRecoveryWithoutThePermitDirectoryLeavesNoPermit` |
| `ledger restore` is killed before its proposal, and another directory restores. After the next rollback, `health` advises `finish-restore` in the first | The permit preceded the commit | It follows the commit, also that of `registry resume`. A random request in the description makes the sequencer refuse a concurrent twin | `TestRestoreHasNoPermitBeforeItsRevisionIsCommitted`, `TestConcurrentRestoresLeaveOnePermit` |
| Two directories restore in turn, and the first keeps its permit. After the next rollback, `finish-restore` there names the other directory | Permit 1 released the copies, and the spent permit 2 then admitted an incarnation that had served | Copies that know of a later restore are not released | `TestPermitOfASupersededRestoreReleasesNoCopies` |
| The same, but the hosts have lost the later revision and the neighbours are down | A spent permit admitted its revision for ever | It ends once its directory has seen the revision applied | `TestAppliedRestoreAdmitsItsRevisionNoSecondTime` |
| A kept bundle of 2c549c8 or ea271bc is installed on an emptied host. That of 635ed7f was refused already | Its unopened disk has no `ORIGIN`, and so was an original | An initial manifest of an earlier format, without data beside it, marks a copy | `TestInitialDiskOfAnEarlierReleaseIsACopy` |
| `ledger first-start` is killed between its tokens and its permit, and a copy of the directory continues | The original kept its permit | Tokens count only once the permit is spent | `TestTokensStartNoLedgerWhileThePermitIsUnspent` |

| Option that lost | Why |
|---|---|
| Bind the restore's permit to the waiting processes | A member that is paused through the forced recovery keeps its token |
| Spend it at the admission, and campaign after the block | A leader's failure within the finality delay would cost a restore |
| Bind it to the revision's hash | Two directories signed equal bytes, and the leader's check has only the incarnation |
| Let `finish-restore` ask the ledgers for later revisions | The neighbours wait for the restored ledger, and do not answer |

The price: a `ledger restore` that is killed between the commit and its permit needs another restore.

**A wrong guess:** that the check for a later restore was enough. It passed only because a starting replica fetches revisions from the ledgers that run.

## Two outages

- A ledger on copies that a witness has stopped answers `ledger restore`. The command took it for originals, spent the permit and released nothing. Its announcement now releases them.
- Once applied permits ended, such a ledger refused its old revision after a second rollback, and `health` advised `registry resume`. `repeated-restore-stays-pending` showed that. It now advises a restore.

`TestRestoreReleasesTheRunningCopiesOfAStoppedLedger` has both.

## Two tests whose set-up changed

- `TestNewHostsDoNotUseARestoreAgain` failed once under load: `health` never reported `disk_copied`. If the first message settles after the backup, b sees a block that the rollback loses, and a stops.
  A forced late settlement gave that failure, with the second outage above as its finding. The set-ups now stop the relayers before the backup. A delay alone did not reproduce it.
- `TestEqualRecordInAnEarlierDirectoryPreventsAFalseGap` lets snapshots start an applied incarnation again, which the directory now refuses. It deletes that record first.

## What remains

Two copies of the operator's directory can start one incarnation each if no ledger keeps its data in between: with `first-start --force`, or with a restore of every ledger. In the second run no file and no process
differs from a first one. That is a limit in the README.

If `finish-restore` is killed before it sees the revision applied, and no replica runs from its directory, the permit stays spent and does not end. The fourth case above then still works
(`TestKnownIssueInterruptedRestoreAndASupersededPermitReuseIDs`). That directory cannot tell it from an interruption before the admission. Refusing every repeated `finish-restore` would end it,
and would cost a restore after each interruption. The permit is now [bound to the running processes](../decisions/restore-permit.md#a-spent-permit-is-bound-to-processes) instead.

## What held

These ran on builds with some of the fixes.

| Check | Runs |
|---|---|
| `first-start` killed at its rename, at its truncation and at three delays, or not at all, with 4 to 7 replicas, with and without killed replicas, continued in the original or a copy, and repeated in both on emptied hosts | 22 of 24; the other two are the last case above |
| `run --data-dir`: an added ledger, emptied volumes, an image of waiting volumes, three copies of the directory, and one restore for two rollbacks | 1 |
| `host replace` of the leader's host after SIGKILL of every process under load, with 4 to 7 replicas, a second disk that was empty, copied, old or lagging, and an interrupted command after which the old host returned | 10 of 10; 1,929 confirmed messages each executed once |
| A rolled-back ledger whose only witness answers from 3 of 4 or 5 of 6 disks, one or two of them old, for three protocols and both directions | 11 of 12 |
| `health` before `finish-restore`, a permit dated three days back, and cursors of an empty outcome log across three restores | 1, with 9 cursor reads |

The twelfth witness run killed the network as soon as the rolled-back destination had executed a message over a committee link. With a leader in the witness, 5 of 10 such runs missed the block too, against 4 of 10 from disks.
With 2.5 s before the kill, 10 of 10 found it from disks. So the witness had not seen the block, which is the README's limit for snapshots.

## The changed tests and scripts

| Change | Verdict |
|---|---|
| The tests of marks, first bundles and the permit's expiry | Deleted with their features. `TestBundleThatIsInstalledAgainStartsNoLedger` is stricter than the known issue that it replaces |
| `TestCopyFromBeforeTheFirstBundleWritesNoInitialMarks` | Its case of a reused inode remains only in `TestBirthTimeDistinguishesAReusedInode` |
| `TestLedgerThatHasAnsweredLosesItsFirstStartPermit`, `TestFailedBundleCommandWritesNothing` | As strict for what remains |
| `TestWaitingCopiesNeedThePermitOfTheirRestore` | Stricter |
| The set-ups with `ledger first-start`, `up --force-recovery` or a saved permit | No assertion changed |
| The 18 adapted scripts | Only `first-start`, `finish-restore`, `reconcile` and one clean-up differ. The triggers of `bundle-copy-erases-data` and `bundle-hint-erases-every-ledger` copy no data any more |

On 1f2b8de8, 99 of 99 scripts of groups 1 to 6 passed. Three have impossible set-ups, and the ten [tests that replace them](changed-tests-rules-4-restore.md) and two adapted scripts pass.
`added-ledger-relayers-share-a-host` passed with 14 ledgers, and did not run with its own 20.

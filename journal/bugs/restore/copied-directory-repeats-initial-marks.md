# A copy of the operator's directory wrote the initial marks again

**Found by** a model developer, as the limit of [the permits](outage-bundle-starts-ledger-anew.md).

**Symptom.** A copy from before the first `bundle` wrote bundles that start every ledger anew, even while the network ran.

**Cause.** The copy had the permits. It also took the network for undeployed, and asked no ledger.

**Fix.** A permit holds the inode number and change time of a file beside it. A rename keeps both, and no copy has that change time. A directory without valid permits asks the ledgers,
so that even `--initial` gives no mark to one that answers.

| Who else could know | Result |
|---|---|
| The host | Its record of a start already overrides a mark, but is lost with the disk |
| The peers | One answer with a later term already prevents the start |
| The neighbours | A new ledger already waits for them, and stops on their evidence |
| The directory's path, or the inode number alone | Not built. A restore in place has the same path, and may get the same number |

**What remains.** A file system image keeps both values. `up` in a copy that is older than the first start uses the marks in its own `data/`, and a first bundle can be installed twice. Each is an old disk of
every replica. Only if no neighbour has its data either does it go undetected, and then no state in the network differs from a first start: `TestKnownIssueRollbackOfEveryLedgerReusesIDs`.

**Refuted.** A lead said that `up LEDGER` on a new network should not wait for neighbours that never ran. The ledger cannot know that they never ran. In `TestNewLedgerWaitsForItsNeighbour` the same wait
keeps a repeated start from serving.

**Tests.** `TestCopyFromBeforeTheFirstBundleWritesNoInitialMarks`, `TestCopyFromBeforeTheFirstBundleAsksTheLedgers`. `TestRenamedDirectoryWritesInitialMarks` bounds the cost.

**Cost.** The first bundles need `--initial` after a copy, a move to another file system, or a recursive `chown` or `chmod`. The command says so.

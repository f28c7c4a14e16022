# A registry change waited without a timeout for a replica that denied its revision

**Found by** `TestRevokedReplicaCertificateIsRefused`, whose `client add` hung in 6 of 59 runs.

**Cause.** If a relayer installs a revision first, the leader refuses the command's copy as a duplicate. `SubmitRevision` then reads the ledger's revisions until that one is
final. The loop had no timeout, and each read went to the first replica, there a mock that lists none. Any change could hang in this way while it held the directory's lock.

**Fix.** After a read without the revision, the reads move to the leader. After `--timeout` and the finality delay, the ledger counts as unreachable, and the change stays resumable.

**Failed attempt.** 2e5e7d1 moved `client add` before the start of the mock, which hid the bug. The test has its original order again.

**Rejected by argument.** A duplicate is no confirmation, because the leader also reports copies that are not final.

**Tests.** `TestLeaderConfirmsARevisionThatAReplicaDenies`, `TestUnconfirmedDuplicateRevisionTimesOut`.

**Cost.** While a duplicate waits for finality, each attempt sends one more request per replica, and takes 1 s longer if one is silent.

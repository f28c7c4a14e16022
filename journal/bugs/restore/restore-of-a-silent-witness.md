# `ledger restore b` released a rolled-back neighbour, and kept an intact one waiting

**Found by** a model developer, and a model tester (log comparison).

**Symptoms.** a had restarted from backups and waited for b, which was down. `ledger restore b` made a serve and reuse IDs, although b's disks had a
lost batch. And if b had answered and stopped before a could check that answer, after a reboot or behind a pending revision, the command failed.

**Causes.** The restore needs the other ledgers to order and install its revision, and only a ledger that served could do that. An answer was checked
only on arrival.

**Fix.** A ledger that waits only for restored witnesses lists and installs revisions for the operator, and serves nothing else until they answer. A
new stage in the reports extends that to the ledgers behind it. The leader stores each answer of up to 64 KiB and checks it again. A larger one may be
truncated before its checkpoints, so it counts as none.

**Failed attempt.** At first only the waiting leader listed its revisions. The command still failed on real processes, because a client trusts an
answer only once half of a ledger's replicas have answered its poll. Followers now mark such reads in their Raft context.

**Tests.** `TestRestoreOfASilentWitnessReleasesNoLedgerBeforeItsAnswer`, `TestWaitingLeaderAcceptsARestoreOnlyIfItWaitsForNoOtherLedger`,
`TestRestoreChecksTheLastAnswerOfAWitnessThatHasStoppedSince`, and on real processes `TestWaitingNeighbourInstallsARestoreWithoutServing`. The
tester's script passes in both modes. The simulated operator now sends the command's own request, where it used a full skip.

**Cost.** An intact neighbour that restarted while b was down serves only once b has started, or after `ledger skip-witness b`. The script's control
expected it to serve earlier, which is the first bug.

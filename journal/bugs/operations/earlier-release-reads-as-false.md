# Commands read a field that 635ed7f lacks as false

**Found by** a model tester (upgrades). `host replace` called the intact disks of 635ed7f lost, for which the manual asks for a restore. A ledger that was added during the upgrade could not start, and then blocked `restart --rolling` and `down --host`.

**Fix.** `host replace` and `ledger first-start` name the replicas and hosts that need this release, with the commands. A ledger none of whose replicas has had a term has no quorum to lose, so a rolling restart and a drain pass it,
and the restart does not wait until it serves. Refusing `ledger add` during an upgrade would have been shorter, and would not have freed a network that is in that state already.

**Tests.** `TestHostReplacementDuringAnUpgradeCallsNoIntactDiskLost` and `TestLedgerThatIsAddedDuringAnUpgradeStartsAfterIt` failed without the fix.

**Cost.** One more status request per replica of a ledger in each restart.

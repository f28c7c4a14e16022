# The permit of a restore that 635ed7f had applied reused IDs

**Found by** a model reviewer, and shown on four hosts by a model tester (restore).

**Symptom.** This release restored a ledger, and replicas of 635ed7f served the new incarnation. After their upgrade and another rollback, `health` advised `finish-restore`, and two messages were saved as `b/a/inbox/10000000000001`.

**Cause.** Those replicas spend no permit. Earlier fixes spent it whenever a command or an upgraded replica saw the incarnation, which left the runs in which none did.

**Fix.** [No permit of a restore under the earlier rules is used](../../decisions/restore-permit.md#a-permit-under-the-earlier-rules-proves-nothing). The ledger starts the next incarnation instead. That entry has the options and the cost.

**Tests.** `TestPermitOfAnUnobservedRestoreReusesNoID` was the expected failure. `TestUpgradedReplicasUseNoPermitOfTheEarlierRules` has a leader that runs from the permit's directory.
`TestEarlierReleaseCannotStartARestoreOfEveryLedger` and `TestRestoreFromAFileWorksBesideALedgerOfTheEarlierRelease` have the other procedures.

**Kills.** `TestRestoreCanBeRepeatedAfterAKill` leaves the directory as at four points at which the permit is lost. At each, `finish-restore` asks for another restore, and that one serves. It passed without a change.

# `ledger restore` cancelled a rebooted neighbour's clock check

**Found by** a model tester (witnesses).

**Symptom.** a had rebooted with clocks an hour ahead, and waited for its only witness h. `ledger restore h` made it commit that time, so messages
expired early.

**Cause.** The block with the restore's revision needs a time, so the request excluded a silent restored witness from the time check. No witness was
left.

**Fix.** The request has the operator's time. A leader whose time is unchecked refuses it while it is over 1 s ahead of that, unless a witness that
serves has answered, whose time it compares as before. The command prints the offset and repeats the request.

**Rejected.** A ledger without a confirmed time could install no revision, but a restore that needs it as the sequencer would then never end. A
revision block with the previous block's time would be final without the finality delay. Neither was built.

**Test.** `TestRestoreOfTheOnlyWitnessCommitsNoTimeAheadOfTheOperator` fails without the fix.

**Cost.** A restore that needs such a ledger needs the correction of the clocks first, also if the operator's clock is the one that is wrong.

**Still open.** If the operator's clock is ahead too, as on the same host, no running party has the right time, and the ledger commits the wrong one.
That is the case of `TestKnownIssueRebootOfEveryLedgerWithTheSameWrongClocksExpiresEarly`.

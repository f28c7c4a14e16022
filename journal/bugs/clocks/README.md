# Bugs: wrong clocks and ledger time

The open ones are in [known issues](../../../README.md#known-issues). The second column has one Go test that the report names.

| Report | Test |
|---|---|
| [Accepting clocks that are ahead blocks new producers on a restored ledger (open)](accepted-step-after-restore-blocks-writes.md) |  |
| [The restore could not be followed when every ledger was rolled back](all-ledgers-step-3-refused.md) | `TestEveryLedgerIsRestoredWhileAllAreDown` |
| [Clocks that were behind for a second lowered a restore's date, and a lost key executed twice](brief-slow-clocks-erase-restore-date.md) | `TestLostTransactionIsRefusedAfterARestoreThatUndoesAnAcceptedStep` |
| [A ledger that caught up passed its witness's time by up to 1 s](catch-up-passes-witness.md) | `TestLedgerDoesNotFollowItsClocksBeyondItsWitnessByLessThanASecond` |
| [An old suspension let a new leader follow a step of the clocks](old-suspension-permits-step.md) | `TestEarlierSuspensionOfTheNextLeaderPermitsNoStep` |
| [A read with `ClockReads` was stale after a suspension](kj13-clock-read-is-stale.md) | `TestClientTimeDoesNotOmitTheBarrier` |
| [A late frame of a leader's previous incarnation set the time back](late-frame-widens-the-time.md) | `TestLateFrameOfTheLeadersPreviousIncarnationKeepsTheTime` |
| [One replica's slow clock failed the writes of correct clients](one-slow-clock-fails-writes.md) | `TestOneSlowClockDoesNotLowerTheKeyTime` |
| [No seed caught the planted bug `clock_step_shortens_window`](planted-clock-step.md) |  |
| [After a reboot with clocks that were ahead, a message expired early](reboot-expires-early.md) | `TestTimeCheckDoesNotWaitBehindAWitnessThatServes` |
| [`ledger restore` cancelled a rebooted neighbour's clock check](restore-skips-neighbours-clock-check.md) | `TestKnownIssueRebootOfEveryLedgerWithTheSameWrongClocksExpiresEarly` |
| [A restore undid an accepted clock step, and a lost key executed twice](restore-undoes-accepted-clock-step.md) | `TestLostTransactionIsRefusedAfterARestoreThatUndoesAnAcceptedStep` |
| [Refusing sends while several witnesses are ahead does not fix early deadlines](refusing-sends-behind-several-witnesses.md) | `TestKnownIssueSourceWhoseClocksStayBehindSetsEarlyDeadlines` |
| [The start and the end of a slew shorten a delay](start-and-end-of-a-slew-shorten-a-delay.md) | `TestStartAndEndOfASlewShortenNoDelay` |
| [Slews and small clock steps shortened finality delays and challenge windows](slews-and-small-steps-shorten-delays.md) | `TestSlewShortensNoDelayAndNoWindow` |
| [A clock step at a takeover shortened a challenge window](step-at-a-takeover-shortens-a-window.md) | `TestClockStepsOnBothSidesOfAHandoverShortenNoWindow` |
| [With a slow oscillator on the leader, followers applied blocks early, and a lease read was stale](slow-oscillator-of-a-leader-makes-followers-early.md) | `TestSlowOscillatorOfALeaderCausesNoEarlyBlockAndNoStaleRead` |
| [A restart kept a clock step, and forgot what the step still implied](restart-forgets-recent-steps.md) |  |
| [After one large clock step, each small one restarted every open window](small-steps-restart-open-windows.md) | `TestWindowEndsLaterOnlyByTheClockStepsThatItSpans` |
| [A leader's crash lost a clock step whose block was not replicated](leader-crash-loses-a-step.md) | `TestCrashBeforeTheEntryOfAStepShortensNoWindow` |

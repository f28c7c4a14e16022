# An extended resend was slower than its load

**Found by** a model tester (message delivery). It was a regression of the [k7 fix](k7-ordered-backlog-never-drains.md).

**Symptom.** Above about 3,660 ordered messages or 4 MiB per block, every new message still took the dead hub first, and the latency grew while the load lasted.

**Cause.** The extension sends the whole load through the resend. That had the timers' 8 MiB of work per block, while sends have 40 MiB.

**Fix.** A block's timers borrow 1.5 times the work of resending the messages that it has added, out of what its clients left unused. The sum of the budgets is unchanged,
and resends need tokens as before. If the resend's lag still grows by a round trip after its ramp-up, new messages stop following it.

**Tests.** `TestResendCatchesUpWithALoadAboveTheTimerBudget` (8,646 in flight before, 500 after), and `TestResendWithAGrowingLagIsNotExtended`, which the budget alone
does not pass. Both scale the budgets down.

**Cost.** A source whose sends use most of their budget lets new messages overtake the resend, as before the k7 fix. So do short timeouts, which could expire
in the extension: `TestKnownIssueShortTimeoutsOvertakeAResend`.

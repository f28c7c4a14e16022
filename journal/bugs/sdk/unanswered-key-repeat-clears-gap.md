# An unanswered repeat of a key let its ordered channel skip the message

**Found by** a model tester (the SDKs).

**Symptom.** The keyed message 2 had an unknown fate and was refused. Its repeat met a stopped ledger. Message 3 was then saved, and no call had reported the refusal.

**Cause.** Both SDKs removed the channel's gap when the repeat started.

**Fix.** The repeat passes its own gap, which stays until the caller gets the ledger's result for the key, or another message fails with it.

**Tests.** `TestRepeatWithoutTheStoredResultKeepsTheGap`, and a case in `refused-resend.test.ts`.

**Cost.** If such a repeat has an unknown fate too and is saved later, the next message still fails once.

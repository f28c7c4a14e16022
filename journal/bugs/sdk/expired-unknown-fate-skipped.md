# An ordered channel continued past an expired or rolled-back message

**Found by** a model's review of the resend.

**Symptom.** A message had an unknown fate, its transaction expired or a restore excluded it, and the next message was saved without it. The same
happened if the whole transaction of a resend was refused, if a producer's message got `rolled_back` and an operator then ran `ledger reconcile`, and
if an unanswered transaction followed a refused one at a stall.

**Cause.** The SDKs released a channel once the earlier message could no longer overtake, even if it was missing. `rolled_back` did not count as a
refusal that can end. A transaction behind an unused sequence was reported as unknown, which stops no channel, and was not resubmitted.

**Fix.** A ledger answers an applied transaction for 24 hours after its expiry, and checks for a restore first. Within 23 hours by both the local and
the ledger's clock, `transaction_expired` therefore shows that nothing was saved, and the SDKs send the ordered messages again. A deposed leader could
give that answer wrongly, so Go requires it from a second stream, whose leader is confirmed after the expiry. TypeScript signs again
under the same producer and sequence. Neither does for a key ([why](renewed-key-saves-second-message.md)). If the fate stays undecidable, the channel's next message fails, and a producer stops the channel. `rolled_back`
stops a channel in a producer and in `send --batch`, and from rules version 3 on the ledger fences the messages in flight. The client's own
reconciliation ends that stop. A transaction behind an unused sequence now fails without an effect.
A transient refusal of a keyed message is stored under its key, so it too fails the channel's next message, unless that repeats the key.

**Rejected by argument.** Resending after `rolled_back`: a lost block may have executed the message, and older lost messages must come first. Failing
every later single send: only a producer has a call that resumes a channel.

**Tests.** client/channel_gap_test.go, `TestOrderedSendInFlightDoesNotSkipOneThatARestoreRefused`, and for TypeScript `refused-resend.test.ts` and, on
real processes, `TestClientResendsARefusedResubmission`. `TestChannelContinuesOnceAnUnknownFateHasExpired` required the skip, and now requires both
messages.

**Cost.** A message with an unknown fate can be saved a day later. TypeScript retains its transaction for 24 hours instead of 2. It resubmits only at
the channel's next write, so a channel that is idle for longer fails once even if the message was saved.

**Limits.** An undecidable fate is reported once, so a sender that only repeats the failed message continues past it.

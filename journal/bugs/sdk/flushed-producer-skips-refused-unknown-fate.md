# A flushed producer skipped a refused message of unknown fate

**Found by** a model tester (the SDKs).

**Symptom.** A Go producer's message 1 was refused with `paused`, and 2, in flight behind it, got an unknown fate. The sender called `Flush`, repeated 1 and sent 3. The channel executed 1 and 3.

**Cause.** The gap for 2 failed the repeat of 1 with `paused`, which looked like the pause itself. The error of 2 did not say that the client would not resend it.

**Fix.** A message that the ledger's fence must refuse now fails without an unknown fate, like an unsent one, and adds no gap (client/channel_fence.go). TypeScript has no such producer.
A wrong "no effect" would save a message twice, so each of these cases is covered:

- *The client's registry is ahead of the ledger's.* A heartbeat must have confirmed rules version 3 before the refused transaction was built.
- *The transaction acknowledges the fence.* A refusal by a fence adds no fence, so `Acknowledged` must be below the first stopping refusal of any channel since the window was last empty.
- *Fence overflow.* It widens fences and drops none. Other channels keep their unknown fate.
- *A restore.* The restored ledger refuses every new sequence of an earlier producer.

**Failed attempt.** The resubmission's copies first had `isFenced` too. An abandoned resubmission then had no error, and the client panicked under the tester's random fault load.

**Test.** `TestStoppedChannelSkipsNoUnknownFate`, `TestOnlyAnUnacknowledgedFenceExcludesAMessage`, `TestRulesVersionNeedsTheRevisionOfTheLedger`,
`TestFenceExcludesOnlyTheOrderedMessagesOfItsChannel`, `TestRefusedResubmissionOfAFencedMessageAddsNoGap`.
`TestUnknownFateBehindARefusedMessageIsNotResent` again requires the first repeat to succeed. Three seeds of the random fault load that had skips and stalls now pass.

**Limits.** Below rules version 3 the ledger can save 2, so its fate stays unknown and a refusal is reported once: `RefusedUnknownFateIsReportedOnceWithoutFences`.

# An ordered channel skipped messages whose resubmission was refused

**Found by** a model tester (clients), on ca91ae8.

**Symptom.** A source returned paused from an outage. Messages 67 to 83 had an unknown fate, and 84 executed directly after 66. The TypeScript SDK skipped in the same way.

**Cause.** The background resubmission took any answer as final and released the channel. The sender never learnt of a transient refusal.

**Fix.** Both SDKs keep the channel blocked and send the refused messages again in new transactions, which their unknown fate permits. They do not for an idempotency key,
whose repeat returns the stored refusal, before a message that may be saved, or behind a refusal that a producer has reported.
While the ledger answers `paused` or `backlog_full`, a producer fails the channel's later messages with that code, so that they do not delay its other channels.

**Rejected by argument.** Only failing the next message: the sender cannot tell from which message to repeat.

**Tests.** `TestRateLimitedResubmissionSkipsNoOrderedMessage`, `TestPausedResubmissionFailsTheLaterMessagesOfItsChannel`, and for TypeScript `TestClientResendsARefusedResubmission`.
`TestUnknownFateBehindARefusedMessageIsNotResent` guards the last exception.

**Cost.** A Go client submits up to two transactions per second for each [group](resend-of-many-channels-stalls-producer.md) of such channels while the refusal lasts.

[Expiries and restores](expired-unknown-fate-skipped.md) have their own page.

**A regression in TypeScript.** A model tester showed that one refused channel blocked every other ordered channel of its batch. The client now keeps only the refused channels
(`refused-resend.test.ts`). Each refusal also renews the time for which it remembers them, which the same file tests.

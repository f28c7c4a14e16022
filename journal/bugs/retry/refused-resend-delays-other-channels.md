# A refused or slow resend delayed or failed other channels

**Found by** a model tester (clients), on 024518b.

**Symptom.** While a full backlog refused a resend, blocked calls of `Client.Send` used all of the client's 1,024 streams. A producer with 50 such
channels delayed its other messages by 14 s, and failed them with `ContinueAfterRefusal`. In TypeScript, a rate-limited resend blocked a channel
without a gap for 57 s.

**Cause.** Each blocked send had its own producer. A producer failed one blocked message per heartbeat, and none with that option. TypeScript released
channels only after a transaction that saved nothing.

**Fix.** A single send waits for the barrier without a stream or a keyed slot, and gets the refusal of the next resend. A producer's transmitter fails
all blocked messages in one pass. TypeScript releases channels after each transaction, and a write waits for no further one after `requestTimeoutMs`.

**Rejected by argument.** Failing a message at once with the barrier's last refusal: that refusal [can be
outdated](../sdk/resend-of-many-channels-stalls-producer.md).

**Tests.** `TestBlockedSendsGetTheRefusalWithoutAStreamEach`, `TestRefusedResendsDoNotBlockOtherMessagesOfAProducer`, `refused-resend.test.ts`.

**Cost.** A blocked `Client.Send` has one `RequestTimeout` for the barrier and another for its transaction. While messages wait, a refused group
submits a transaction 20 ms after each answer.

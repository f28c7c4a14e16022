# Refused resends used up a TypeScript client's share of stored responses

**Found by** a model tester (clients), on 024518b.

**Symptom.** A batch of 4,096 ordered messages had an unknown fate on a paused ledger. After about 4,600 retries of the next message, every write of
the client failed with `backlog_full`, also after the resume.

**Cause.** Each resend had a new producer, so nothing acknowledged its 4,096 refusals.

**Fix.** Resends continue the sequence of the abandoned transaction's producer.

**Test.** `TestClientResendsARefusedResubmission` requires one producer for all of them.

**Limits.** Each retry still transmits all refused messages, whereas Go starts with one per channel.

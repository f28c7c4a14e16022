# The resend of many ordered channels blocked a producer for minutes

**Found by** a model tester (clients), on 95d6ff7. It is a regression of 18632f4.

**Symptom.** 4 messages on each of 1,000 channels got an unknown fate and then `paused`. With a finality delay of 4 s, the next 1,000 messages failed with `unavailable`
on a healthy source. With 0.5 s they took 24 s, and in one run a message failed with `paused` after the resume.

**Cause.** Each channel is resent in its own transactions, each of which holds one of 64 streams for a finality delay. Their answers did not count as progress of the
producers that waited for them. A barrier keeps its last refusal until the next answer.

**Fix.** While a producer only waits for a barrier, each message that a resend finishes on its ledger restarts `StallTimeout`.

The channels of a source are resent in groups of up to 4,096 messages or 1 MiB, whose transactions have messages of each unfinished channel. A channel that the ledger
refused only because of earlier operations goes first in the next transaction, and its senders do not get the refusal of another stream.

A message fails only with the refusal of a resend that was signed after the message was accepted. An older refusal starts the next resend early. TypeScript had the same fault
for a write that joined a running resend.

**Rejected by argument.** One loop per ledger: a window of 256 MiB would take 256 finality delays.

**Tests.** `TestProducerDoesNotStallBehindAResendThatSavesMessages`, client/resend_group_test.go, `refused-resend.test.ts`.

**Cost.** A message can wait in a producer for longer than `StallTimeout`. A message of a refused channel delays its producer's queue by up to two finality delays.

# The resend of many ordered channels blocks a producer for minutes

**Found by** a model tester (clients), on 95d6ff7. It is a regression of 18632f4.

**Symptom.** 4 messages on each of 1,000 channels got an unknown fate and then `paused`. With a finality delay of 4 s, the next 1,000 messages failed with `unavailable`
on a healthy source. With 0.5 s they took 24 s, and in one run a message failed with `paused` after the resume.

**Cause.** Each channel is resent in its own transactions, each of which holds one of 64 streams for a finality delay. Their answers did not count as progress of the
producers that waited for them. A barrier keeps its last refusal until the next answer.

**Fix, in part.** While a producer only waits for a barrier, each message that a resend finishes on its ledger restarts `StallTimeout`.

**Not fixed.** The delay and the outdated refusal. Neither loses or reorders a message. Shared transactions need one resend loop per ledger, in which a refused channel
delays no other; that was not attempted. Clearing the refusal before each try would make a producer's whole queue wait behind a channel that is still refused.
18632f4 stays, because a skipped message is worse.

**Tests.** `TestProducerDoesNotStallBehindAResendThatSavesMessages`, `TestKnownIssueResendsOfChannelsShareNoTransaction`, `TestKnownIssueUnansweredResendReportsAnOutdatedRefusal`.

**Cost.** A message can wait in a producer for longer than `StallTimeout`.

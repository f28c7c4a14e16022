# Fixed in part: a later message with the refused payload resumes a stopped channel

**Found by** a model's review of `resumeOnRepeat`.

**Symptom.** A producer sends `begin`, `order 1`, `begin`, `order 2` and ignores its errors. The first gets `backlog_full`, and the second fails behind it. The third counts as the repeat of the first, so the last two are saved.

**Cause.** A repeat and a new message with the same contents are the same call of `Send`.

**Fix.** The producer queues the hash of each failed payload, and accepts only those, in order, until all are repeated or `Flush` is called. Messages that failed in their callbacks are distinct,
because a stopped channel accepts none. If `Send` itself refuses a payload that is queued already, that may be a premature repeat, so it is optional: allowed from its position on, and not required.
The example now saves only `begin`.

**Failed attempt.** A seeded test required exact order from a sender that has few distinct payloads, goes on after errors, and then resumes at its count of successes. Six of the first eight seeds failed:
five with a wrong order, and one with a channel that needed `Flush`. Such a sender's new messages count as repeats. The test now has either equal payloads or sends after errors.

**What remains.** A sender of `tick`, `tick`, `commit` that ignores the refusal of the first makes the same calls as a sender of `tick`, `commit` that repeats it. No rule over the calls is right for both.
Resuming only at `Flush` would be sound, but stops for good the channel of a program of ea271bc that retries a refused message. An identity for each message would be a new API.

`send --batch` is not affected: it keeps its own record of stopped channels.

**Tests.** `TestEqualPayloadDoesNotResumeAChannelPastOtherFailures`. `TestRepeatOfFailedPayloadsResumesAChannel` and `TestSenderThatRepeatsInOrderResumesItsChannel` guard against a channel that
stays stopped. `TestKnownIssueEqualPayloadsCountAsARepeat` is an expected failure.

**Cost.** A sender that repeats only some failed messages must call `Flush`. Of the payloads that `Send` itself refuses, 4,096 are recorded per stop.

# Open: a later message with the refused payload resumes a stopped channel

**Found by** a model's review of `resumeOnRepeat`.

**Symptom.** A producer sends `begin`, `order 1`, `begin`, `order 2` and ignores its errors. The first gets `backlog_full`, and the second fails behind it. The third counts as the repeat of the first, so the last two are saved.

**Cause.** A repeat and a new message with the same contents are the same call of `Send`.

**Rejected by argument.** Resuming only at `Flush` stops for good the channel of a program of ea271bc that retries a refused message.
Requiring every failed payload again, in order, cannot tell a failed retry from a second message with that payload, so it would demand a duplicate from a correct sender.
A sound fix needs an identity for each message of a producer, which is a new API.

`send --batch` is not affected: it keeps its own record of stopped channels.

**Test.** `TestKnownIssueEqualPayloadResumesAStoppedChannel`, an expected failure.

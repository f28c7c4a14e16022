# An idempotency key is new again after its retention

**Found by** reading: the manual promises 24 hours (C5).

**Symptom.** A repeat after 25 hours saves a second message.

**Cause.** The ledger deletes the key's record.

**First attempt.** Keep the record without its response. The repeat no longer executed, and `TestProducersAreForgotten` failed. Every `send` command
makes a key, so the state and each snapshot would grow for good, and one writer could fill the disk. With the limit of 4,194,304 records, the ledger
would instead refuse new keys for good.

**Second attempt.** Refuse a key whose `KeyCreatedAt` is older than the retention. The expected failure remained, because its repeat has a new date,
and the date is optional. The first use of a key with a date of two days ago was refused. That date is only a lower bound: `messages --failed --batch`
dates each resend by its failure, so older failures could not be resent.

**Why no fix exists.** Keys are arbitrary text. With bounded state, two different sets of used keys must lead to the same state, which then takes a
used key for a new one or refuses a new one. Keys with a mandatory date inside would avoid that, and break every program of ea271bc that uses one.

**Test.** `TestKnownIssueKeyIsNewAfterItsRetention`.

# Keyed and concurrent sends exceeded a link's share

**Found by** a model tester (record of requests). ea271bc has it too.

**Symptom.** A batch of 1,000 keyed lines was saved in 8 s over a link of 10/s, and another client's message expired. Concurrent calls of `Client.Send` did the same.

**Cause.** Admission checked a single send against the applied state, so all that were in flight passed together. A shared transaction was not checked at all.
An owner's guarantee was charged only while it was positive, so the excess was never paid.

**Attempt (705951d), since [removed](link-share-only-for-producers.md).** Under rules version 3 the leader predicts the route of each send, charges a rate of its own at admission, and delays whole transactions, which stores nothing and leaves no gap.
A block charges an excess up to a debt of 10 s, so that the next transaction passes before the SDKs' timeout of 20 s. It refuses the unordered sends of one transaction beyond the sender's burst,
or beyond 32 if that is more. If any link has a limit, the Go SDK puts at most 32 concurrent calls into a transaction, so they are only delayed.

| Part left out | Result |
|---|---|
| The debt | Transactions of 32 sends saved 3,840 messages in a minute at 10/s |
| Admitting the oldest delayed transaction first | One of 64 keyed sends at 10/s waited 43.5 s, instead of less than 8 s |
| The SDK's short transactions | 400 of 900 concurrent calls at 100/s failed at once |
| `send --batch` keeping fewer keyed lines in flight on a slow link | 29 of 120 lines at 2/s failed after the request timeout |

**Failed attempt.** Charging the whole excess, and nothing else, passed the script. But over a link of 2/s, 136 lines of such a batch failed with `rate_limited` within 75 s.

**Not fixed.** The attempt passed the script, but failed sends of programs that work on ea271bc, which is worse than the bug. Eight clients also exceeded a link of 10/s 2.5-fold, because each had its own bounded debt.
A sender with a timeout can be neither refused nor delayed without that risk.

**Tests.** `TestKnownIssueKeyedSendsExceedARateLimitedLink`, `TestKnownIssueSharedTransactionExceedsARateLimitedLink` and `TestKnownIssueUnrefusableSendsExceedARateLimitedLink` are expected to fail.

**Cost of the attempt.** A program with more keyed sends in flight than its share carries within its request timeout gets `rate_limited` for the rest. A delayed transaction [delays its producer's later ones](../limits/link-rate-limit-fails-unrelated-writes.md).
The producer of ea271bc can get `rate_limited` for unordered messages, as today's does: 338 of 6,000 at 500/s. Its 6,000 ordered ones were all saved.

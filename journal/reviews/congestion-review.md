Commit e47890b has the code that this file describes. That code is not in the product.

# Review of flow control

A reviewer who wrote none of it read the SDKs, the submit path, admission, the send queues, pacing and the storage of waiting messages against
[the manual](../../docs/reference/congestion.md) and that of 2c549c8. Each fixed finding has a test that fails without its fix.

## Fixed

| Finding | Fix | Test |
|---|---|---|
| **A saved message was reported as refused.** A stalled Go producer ended its stream with the last refusal, and then took that for the replica's answer to a repeat that was already admitted | That error is no answer. The producer stops repeating, and waits a finality delay for the real one | `TestStallAfterARefusalLeavesAnAdmittedRepeatUnknown` |
| **`RefuseWhenOverloaded` dropped accepted messages** while later ones of their channel were saved. 2c549c8 kept them | Shedding is the new option `RefusalTimeout` | `TestRefuseWhenOverloadedKeepsAcceptedMessages` |
| **A batch into a rate-limited link failed.** Its first transaction caused refusals for longer than `StallTimeout`: at 100/s, `send --batch` failed 2,821 of 6,000 lines, and now none | The timeout does not run behind the client's own queue | `TestWaitBehindOwnSavedMessagesIsNoStall` |
| A refused `Client.Send` held that client's cancels, calls and archive commits, and failed them with it | One shared producer per type of operation | `TestRefusedSendHoldsNoOtherOperation` |
| **Refusals outlasted their queue.** The leader's prediction missed messages that were refused, had expired or took another path: 1,000 sends at 1/s left a predicted wait of 994 s with nothing queued | The applied state caps the prediction once it has all of the client's sends | `TestRefusalsEndWithTheQueue` |
| After a `rate_limit` was raised, the prediction drained at the old rate | Each drain reads the registry | The same |
| **A false rate held messages that had another path.** Only refusals caused avoidance, and neither a handler's sends nor a single batch cause any | A wait of over 5 s allows a path that is slower by the excess | `TestLongQueueAtAFalseRateTakesAnotherPath` |
| A high rate followed by a low one stopped all releases, since 150 ms of the high rate had to drain at the low one | A cut keeps the wait for released messages | `TestCutOfTheRateDoesNotChargeReleasedMessagesAgain` |
| One of an owner's queues starved if the blocks between releases were a multiple of the number of queues, because turns rotated by height | The queue that has waited longest goes first | `TestQueuesOfOneOwnerShareALowRate` |
| A queue behind the full outbox of a dead link had no timeout, and so never took another path | Its oldest message counts as lost | `TestQueueBehindAFullOutboxFailsOver` |

## Not fixed

These come from reading the code, and were not reproduced.

- Concurrent calls of `Client.Send` share transactions, so a congested destination delays the others. A producer per destination would cost a signature each.
- `Client.Send` and the TypeScript SDK fail, unsaved, behind a queue that is longer than their timeout. 2c549c8 saved such sends.
- A hub can call a group back with a false delay, and drop only messages that the extension does not cover. That causes no distrust, so it can cause one
  ordinary timeout after another.
- `retry` releases a queued message outside the limiter. The owner's share of the timers' work bounds that.
- Late transit traffic of over 2% of a ledger's capacity stops its controller from probing, so an existing limit can last as long as that traffic.
- A status shows an attempt 1 for a message that left its queue by expiry, `cancel` or `retry`, although none was made.

## No finding

- Only a replica of a ledger can give hints about it, and only the leader's own notice is admitted. A source logs at most one notice per 450 ms, and one delay
  report per sublink and 500 ms. `Apply` reads them only from the log, and computes with integers.
- Lending and governance get no new error from `ctx.Send`, and a refused call has no effect.
- Waiting records index their queues relative to the first record, and a sequence is live in at most one of them.
- The changed tests of retries, relayers and the submit path only follow new signatures. The audit still counts every attempt after the first as a retry.

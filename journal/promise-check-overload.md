# The promises under refusals, withheld messages, handovers and the upgrade

**Question.** Do [the promises](../docs/promises.md) hold on real processes with refusals at the source, withheld messages, planned handovers, forwarded covers and backlogs in the log?

**Answer.** No message was lost, executed twice or out of order, or executed after its refusal. `status` and `messages` made false statements about withheld messages, which is fixed.

## Method

Seven ledgers ran from the bundles of six hosts on loopback addresses. `a` reaches `c` through `hub` or `alt`, `b` only through `hub`, and `c`, `d` and `e` form a chain whose last link is
optimistic with a 2 s window. The machine had 32 cores and a load average of 40 to 190 from other work, so the runs say nothing about latency.

`test/promises` ran beside five further writers: the Go SDK and the CLI of this version and of 635ed7f, and the TypeScript SDK. They sent ordered, keyed and plain messages, with default producers and with
`RefuseWhenOverloaded`, with short contexts, deadlines, cancellations and retries. A second checker compared their records with the whole inboxes:

- A payload is in an inbox at most once, never after a refusal, and under the ID that every repeat of its key returned.
- A saved message that is in no inbox has expired by its own short deadline or was cancelled by its sender.
- Each channel executed a prefix of its accepted messages, in order.
- No status is pending after the decision, and no message passed a hop before a status that calls it withheld.
- A random sample of the executed messages has proofs from the history and from the archive. The TypeScript verifier checks up to 600 of those with a cover path.

`hopgate audit --require-settled` ended each run.

## The find

A client traces a pending message by the height of the block that made its attempt. For a withheld attempt that leads to a batch without the message. The source marked the case by the state of the
message's flight, which does not last. So:

| Case | What the client said | Count in the hub outage |
|---|---|---|
| The deadline has passed, and no expire attempt has been made yet | Hops are passed, and the message is two ledgers further | 5 statuses |
| The message was sent or cancelled later | `follows_first_attempt`, with the hops and `expected_by` of the attempt that never left | 25 statuses |
| Any withheld message in `hopgate messages` or `ListUnsettled` | The trace of another message's batch, up to "has reached" the destination | Not counted |

The source now keeps the set `FirstUnsent` until the settlement. `withheld` follows from it, and the API omits `expected_by` of such an attempt, without which neither SDK follows it. The set is not part of a block's digest.
A flag in the message's record would have needed the decision before the record is appended, and another record format. On three ledgers, the first and the last case showed in 2 of 2 runs before the fix and in 0 of 1 after it.
`TestStatusOmitsAFirstAttemptThatWasNeverSent`, `TestUnsentFirstAttemptHasNoExpectedTime` and `TestListShowsAWithheldMessageAtItsSource` fail without it.

The SDK of 635ed7f does not know `withheld`, and still traces such a message's block. An unsent attempt was also still listed, which [a later change](explorer-false-statements.md#a-withheld-first-attempt) ended.

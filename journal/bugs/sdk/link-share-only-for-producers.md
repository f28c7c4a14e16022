# A link's share failed sends that ea271bc saved

**Found by** a model tester (API). Three regressions of 705951d and b282024. A review then found a fourth, of 5554f86.

**Symptom.** Over a link of 10/s, 50 of 100 messages of a keyed TypeScript `sendBatch` failed with `rate_limited`, and the key stored that. After `link set --rate-limit 20`, about 300 of 400 concurrent
calls of `Client.Send` failed at once. Of 320 calls to five ledgers behind a link of 5/s, 128 or more failed after 20 s. A Go producer's unordered messages failed beyond the link's burst.

**Cause.** A source can only refuse or delay. A refusal loses the send unless its sender repeats it. A delay loses it at the sender's timeout, and holds back the writes that share its stream.
Each of four earlier fixes had moved that loss to another kind of sender.

**Fix.** The share refuses only a producer whose ID says that it repeats. The delay at admission, its queue, the bounded debt, the SDK's short transactions and producers per destination, and the
smaller window of keyed lines are removed. Other sends count against the share, and are saved as on ea271bc. So are those of a producer with `RefuseWhenFull` or `RefuseWhenOverloaded`.

The Go producer now repeats unordered messages too. Each refusal is an answer, so its `StallTimeout` does not expire. The ledger fences the refused message's whole stream, so IDs follow the order of `Send`.
A prefix of the error's detail separates this refusal from that of a ledger's own limit, which fails an unordered message as before.
But the messages that queue behind a link's refusal leave in a burst, so from then on the producer keeps to the ledger's limit, and repeats those refusals too. They have no fence.

**Rejected by argument.** Delaying a producer's whole transactions would keep their order without a fence. But one has up to 4,096 messages, and those behind it could outlast their validity.

**Not fixed.** [Keyed and concurrent sends](keyed-sends-bypass-link-share.md) can exceed the share again.

**Tests.** `TestLinkRateLimitIsNotStoredUnderAKey`, `TestLinkRateLimitFailsNoSingleWrite`, `TestProducerSavesUnorderedMessagesInOrderOverARateLimitedLink`,
`TestLinkShareRefusalFencesItsStreamUntilItIsAcknowledged`, `TestLedgerRateLimitFailsNoMessageThatALinkShareDelayed`.

**Cost.** A producer takes as long as its share of the link needs, and its own later messages to other ledgers wait too.

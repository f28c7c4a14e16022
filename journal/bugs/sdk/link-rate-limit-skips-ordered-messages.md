# Transient refusals left gaps in a producer's ordered channel

**Found by** a model tester (review of fixes). For a link's limit it was a regression of 5554f86.

**Symptom.** Of 6,000 ordered lines over a link of 500/s, about 2,000 in the middle failed with `rate_limited`, and the rest were saved.

**Cause.** A ledger refuses single operations, and a producer has more in flight. [The first fix](rate-limit-skips-ordered-messages.md) knew only a ledger's own limit.

**Fix.** Under rules version 3, a transient refusal of an ordered send puts a fence for that channel in the producer's record. It refuses later sends until a transaction acknowledges the refused one's sequence,
which shows that the producer had the answer. So no format of the API changes. A record has at most 64 such fences, and then [wider ones](fence-overflow-refuses-healthy-channels.md).

The Go producer drains its window, queues the rate-limited messages again, and adapts [its rate](rate-limit-throttles-ordered-producer.md). Callbacks keep their order. Any other transient refusal stops the channel until the caller repeats
the refused payload or calls `Flush`. `send --batch` sends no later line of that channel. `ContinueAfterRefusal` keeps the old behaviour for load generators.

With that alone, the client of ea271bc still lost 3,477 of the 6,000 lines. So a link's limit refuses ordered sends in a block only for a producer whose ID has a prefix, which says that it resends them.
A new field would fail on old replicas during an upgrade. Other producers can build an ordered backlog on a link, as before.

**Rejected by argument.** One transaction in flight costs every ordered producer its pipelining, and a small message still passes a large one within a transaction.
Waiting at `backlog_full` would let one stalled destination delay the callbacks of all others. Resuming a channel after the callback races with a caller that is about to send.

**Not fixed.** Below rules version 3 a ledger still saves messages that were in flight behind a refused one, because its blocks must not change.

**Tests.** `TestOrderedSendInFlightDoesNotSkipARefusedOne`, `TestSmallOrderedSendDoesNotSkipOneAboveTheBacklog`, `TestRefusalStopsAnOrderedChannelUntilTheCallerResumesIt`, `TestLinkRateLimitSkipsNoOrderedLineOfAMixedBatch`.

**Cost.** A program that ignores a refusal and continues the channel now gets errors. A rate-limited producer slows down on its other channels too.

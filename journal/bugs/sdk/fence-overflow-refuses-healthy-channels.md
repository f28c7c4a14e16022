# A full backlog to one ledger stopped ordered channels to others

**Found by** a model tester (record of requests). A regression of a09dd3f.

**Symptom.** After 100 ordered channels to a dead ledger got `backlog_full`, the same batch saved 0 of 1,000 lines to a healthy ledger.

**Cause.** A producer's 65th fence covered all of its channels.

**Fix.** The next 64 fences each cover one stream, which is a destination and an application. Only the 129th covers all channels.

**Rejected by argument.** Answering `rate_limited` helps only producers that resend, and halves their rate for every 64 refused channels.

**Limits.** A stream's fence also refuses that stream's other channels, even a message that would fit. With over 64 further refused streams in flight, healthy streams are still refused.

**Test.** `TestFenceOverflowRefusesNoChannelOfAnotherStream`.

**Cost.** A producer's record has up to 129 fences instead of 65.

## Exact fences, under rules version 5

A record of bounded size cannot tell every set of refused channels from every other, and an error in the other direction would leave a gap. A larger record only moves the limit, and every transaction rewrites it.

**Fix.** A channel's fence after the 64th has a key of its own. The transaction that made it stores the list of those channels, which counts in its client's share of responses and is released with its response, within the same budget.
The record names the last such transaction, so a producer without one reads no further key.

**Tests.** `TestFenceOverflowRefusesNoOtherChannel`, and `TestFencesOfManyChannelsAreExactAndReleased`, which compares seeded transactions with a model.

**Cost.** Until that transaction is acknowledged, each ordered send of its producer reads one more key. Refusals by a link's share still cover all sends of a producer after 128 fences; only a producer that repeats them gets those.

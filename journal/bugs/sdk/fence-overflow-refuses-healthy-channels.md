# A full backlog to one ledger stopped ordered channels to others

**Found by** a model tester (record of requests). A regression of a09dd3f.

**Symptom.** After 100 ordered channels to a dead ledger got `backlog_full`, the same batch saved 0 of 1,000 lines to a healthy ledger.

**Cause.** A producer's 65th fence covered all of its channels.

**Fix.** The next 64 fences each cover one stream, which is a destination and an application. Only the 129th covers all channels.

**Rejected by argument.** Answering `rate_limited` helps only producers that resend, and halves their rate for every 64 refused channels.

**Limits.** A stream's fence also refuses that stream's other channels, even a message that would fit. With over 64 further refused streams in flight, healthy streams are still refused.

A record of bounded size cannot tell every set of refused channels from every other, and an error in the other direction would leave a gap. Exact fences need a key each,
with a share and a budgeted release, for up to 16,384 transactions of 4,096 sends. That was not tried. The refusal is reported, has no effect, and keeps the order.

**Tests.** `TestFenceOverflowRefusesNoChannelOfAnotherStream`; `TestKnownIssueFenceOverflowRefusesOtherChannels`, which is expected to fail.

**Cost.** A producer's record has up to 129 fences instead of 65.

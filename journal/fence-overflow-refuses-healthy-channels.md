# A full backlog to one ledger stopped ordered channels to others

**Found by** a model tester (record of requests). A regression of a09dd3f.

**Symptom.** After 100 ordered channels to a dead ledger got `backlog_full`, the same batch saved 0 of 1,000 lines to a healthy ledger.

**Cause.** A producer's 65th fence covered all of its channels.

**Fix.** The next 64 fences each cover one stream, which is a destination and an application. Only the 129th covers all channels.

**Rejected by argument.** Answering `rate_limited` helps only producers that resend, and halves their rate for every 64 refused channels.

**Limits.** A stream's fence also refuses that stream's other channels, even a message that would fit. With over 64 further refused streams in flight, healthy streams are still refused.

**Test.** `TestFenceOverflowRefusesNoChannelOfAnotherStream`.

**Cost.** A producer's record has up to 129 fences instead of 65.

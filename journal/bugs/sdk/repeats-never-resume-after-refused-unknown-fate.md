# Repeats never resumed a channel after a refused unknown fate

**Found by** a model tester (the SDKs). A regression of [stopped-channel-skips-unknown-fate.md](stopped-channel-skips-unknown-fate.md).

**Symptom.** Message 1 was refused, and 2 got an unknown fate. Without `Flush`, every repeat of both failed on the healthy ledger.

**Cause.** The gap for 2 failed the repeat of 1 and stopped the channel as if earlier messages were missing. Such a stop needs `Flush` once it has refused a payload, here 2.

**Fix.** Under rules version 3 there is [no gap](flushed-producer-skips-refused-unknown-fate.md). Below it, the gap still fails the first repeat, but the stop needs no `Flush`,
because the missing message follows the repeated one. A gap with a key, or with a fate that stays unknown, still needs it.

**Test.** `TestRepeatsResumeAChannelAfterARefusedUnknownFate`, `TestRepeatsResumeNoChannelAfterAFateThatStaysUnknown`.

# A stopped channel required the repeat of a saved message

**Found by** a model tester (the SDKs). A regression of [stopped-channel-skips-unknown-fate.md](stopped-channel-skips-unknown-fate.md).

**Symptom.** Below rules version 3, message 1 was refused, and 2 was saved with an unknown fate. The Go producer refused 3 until 2 was repeated, so its payload executed twice.

**Cause.** The stop required 2 before its fate was known.

**Fix.** A stop never requires a message of unknown fate. Under rules version 3, 2 [has no effect](flushed-producer-skips-refused-unknown-fate.md) and is required for that reason.

**Test.** `TestStoppedChannelRequiresNoRepeatOfASavedMessage`.

**Cost.** Below rules version 3, a refusal of 2 fails only the channel's next message, also without `Flush`.

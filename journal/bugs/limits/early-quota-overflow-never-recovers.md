# A source did not know what its destination had dropped

**Found by** a model tester (message delivery), and for deferred messages by a model tester's reading.

**Symptom.** With `early_bytes` of 2 MB and 1,000 ordered messages/s, one hub failure made the channels stall again and again while the load lasted.
A deferred message that `deferred_bytes` had dropped was resent every 8 minutes, and could expire although its application would have taken it.

**Cause.** A resend ended at the sequence that was the newest at its probe. Later messages were early, overflowed the quota and opened the next gap, which
the source took for a failed path. It could not tell dropped messages from stored ones, so resending more would have caused duplicates.

**Fix.** Between ledgers with rules version 3, an acknowledgement names the dropped messages: verdict 9 with the result `0x01`, which the format already allowed.

- While such notices arrive, a resend continues to the newest message, and the first timeout does not count against the path.
- Such a resend times out unless the group's oldest message settles. Otherwise the notices would keep it alive behind a message that was lost again.
- A notice confirms no probe, so a channel that waits for a dead path is not resent in every round trip.
- Each probe of a deferred group that follows an answered one carries up to 512 dropped messages, in turn and from the usual tokens. Stored ones are not added.

A failover no longer makes messages early at all ([k7](../retry/k7-ordered-backlog-never-drains.md)). The tester's case now has 511 to 579 messages in flight in all 14 samples.

**Tests.** `TestOrderedLoadRecoversFromAnOverflowOfTheEarlyQuota`, `TestDroppedDeferredMessageIsResentWithTheProbes`, `TestDroppedDeferredMessageIsResentBeforeItExpires`.

**Cost.** A group with dropped deferred messages resends about 15 per second for as long as they are dropped. With more than about 8,000 of them, one turn takes
longer than the full resend at every 16th probe, which stays. A higher rate would be a steady retry storm against a full inbox.
`TestKnownIssueManyDroppedDeferredMessagesAreResentLate` shows the delay.

# New sends leave no outbox capacity for resends

**Found by** a model tester (failover), also on ea271bc.

**Symptom.** A client offered 30 messages/s of 4 kB to a link with a `rate_limit` of 10 and `outbox_bytes` of 1 MB, while the other hub was down. 163 saved messages with a timeout of 100 s expired,
and about 1,000 later ones executed in 22 s each. Without the other hub in the topology, none expired.

**Cause**, by reading. The congestion moves the group to the dead hub for about 6 s, and the messages of that time need a resend. `repeatMessage` has the same outbox share as a new send.
An attempt that does not fit counts as lost, so a probe or a whole resend ends after enqueuing almost nothing.

**Still open.** No fix was tried. A resend would have to wait at the full outbox, while its owner's new sends on that link are refused. That wait needs its own timeout for a dead link,
[as an earlier queue showed](../../reviews/congestion-review.md), and the refusal would also apply to the sends of handlers, which nothing repeats.

**Test.** `TestKnownIssueNewSendsStarveResends` shows it.

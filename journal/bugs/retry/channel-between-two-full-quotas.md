# Open: an ordered channel hardly advances while a hub's outbox and `early_bytes` are both full

**Found by** the simulator: seed 7944 of 550352c1 failed `slow_settlement`, with 51 messages unsettled after 275 s.

**Cause.** The hub's outbox of 4 KiB passed about three messages per release, and the source resent five per second. Those that passed were mostly not the channel's next ones, so the destination dropped them.
Nothing makes the source resend fewer messages of a channel that the destination keeps dropping.

| 100 messages of 500 bytes over an outbox of 4 KiB | Resends | All settled after |
|---|---|---|
| Unordered | 117 | 30 s |
| Ordered, with free `early_bytes` | 129 | 37 s |
| Ordered, with 2 KiB of them | 742 | 101 s |

**Not attempted.** A window per channel, which a drop halves, would spend the outbox on the next messages. It needs state per channel in the scheduler, which has only groups.

**Test.** `TestKnownIssueChannelExpiresBetweenTwoFullQuotas`, with a timeout of 60 s.

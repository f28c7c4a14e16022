# Open: an ordered channel hardly advances while a hub's outbox and `early_bytes` are both full

**Found by** the simulator: seed 7944 of 550352c1 failed `slow_settlement`, with 51 messages unsettled after 275 s.

**Cause.** The hub's outbox of 4 KiB passed about three messages per release, and the source resent five per second. Those that passed were mostly not the channel's next ones, so the destination dropped them.
Nothing makes the source resend fewer messages of a channel that the destination keeps dropping.

| 100 messages of 500 bytes over an outbox of 4 KiB | Resends | All settled after |
|---|---|---|
| Unordered | 117 | 30 s |
| Ordered, with free `early_bytes` | 129 | 37 s |
| Ordered, with 2 KiB of them | 742 | 101 s |

Seed 32996 of d2f514fb is the same case, and also fails `needless_expiry`. Its hub refused 1,397 packets and its destination dropped 352.
The test fails in 4201d2d8 too. A trace of it shows a second mechanism, without drops: the source resends the whole channel in one block, the hub
passes the first six, and only a timeout and a probe show that the rest is lost. The channel thus advances by 7 messages per 7 s.

**Attempts**, both a limit per group on the resends in transit. Each cell has the seconds until all have executed, and the resends. `early_bytes` is 2 KiB.

| Limit | 100 messages, 2 KiB outbox | 100, 4 KiB | 500, 16 KiB |
|---|---|---|---|
| None | 174, 1,451 | 99, 742 | 128, 5,355 |
| Set by repeated drops of resends, plus 1 per settled resend | 228, 886 | 99, 742 | 130, 2,744 |
| Halved by each loss after a drop, plus 1 per settled resend | 240, 1,176 | 89, 610 | 135, 2,753 |
| The same, plus 1 per settled window | 229, 843 | 73, 432 | 69, 623 |
| The same, plus 1 per four settled windows (`experiments/loss-window/window.patch`) | 137, 424 | 52, 283 | 94, 1,413 |

Only the last passes the test. It was rejected for two reasons:

- Seed 32996 still fails `slow_settlement` with it, with 54 unsettled messages instead of 62, although none expires needlessly.
- A source cannot tell a full outbox from random loss. With 1% of loss and no full outbox, 1,000 messages take 148 to 165 s instead of 77 to 88 s. With 5% they take 556 to 636 s instead of 411 to 520 s (three seeds each).

A notice from the hub that its outbox has refused an attempt would tell the two apart, and save the timeout. That is a new packet, and was not built.

**Test.** `TestKnownIssueChannelExpiresBetweenTwoFullQuotas`, with a timeout of 60 s.

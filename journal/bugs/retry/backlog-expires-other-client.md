# One client's backlog on a rate-limited link expired another's message

**Found by** a model tester (known bugs), on ea271bc.

**Symptom.** Behind 15,000 messages on a link of 500/s, another client's message waited 25 s, or expired.

**Cause.** A source saved any number of messages for a limited link, which is FIFO.

**Fix.** Under rules version 3, a source stays at most 5 s ahead of each limited link on a path, and divides that rate among its clients like its own `rate_limit`. It refuses nothing if the registry has only one client
that may write, or if a path that is at most 5 s slower avoids the link: a backlog that never became overdue would never fail over.

Serving the clients in turn would refuse nothing, but a saved message would have no first attempt yet, on which statuses and retries depend. Commit e47890b has that design, and `congestion-review.md` its defects.

**Not fixed.** Sources do not know of each other, so several can together exceed a hub's limited link. A message that is pinned to an avoidable link still waits behind its backlog.
[Keyed and concurrent sends](../sdk/keyed-sends-bypass-link-share.md) can exceed the share, which [only delays producers](../sdk/link-share-only-for-producers.md).

**Failed attempt for several sources.** The hub applied the link's shares to transit attempts too, and dropped the excess for the sources to resend. A second version exempted packets whose last hop was
older than 5 s. Each case ran once in virtual time, on a link of 50/s:

| Load | Today | Dropping | Dropping only recent packets |
|---|---|---|---|
| Three sources at 40/s for a minute: another client's expired messages | 8 of 10 | 0 | 0 |
| The same, ordered: messages per second until all have settled | 48 | 26 | 26 |
| One source at 40/s, during a minute's outage of the hub: settled after | 62 s | 200 s, or 242 s if ordered | 62 s |
| Three sources with one permitted burst each: settled after | 11 s | not run | 20 s |

It protects the other client, but halves the link's use for ordered channels, and nearly doubles the delay of senders that kept to their shares, whose saved messages could then expire. Neither version was kept.
Refusing before the save needs [a signal from the hub](../limits/k7-overload-not-refused.md).

**Tests.** `TestBacklogOnARateLimitedLinkLeavesTimeForAnotherClient`; `TestKnownIssueSeveralSourcesExceedARateLimitedLink`, which is expected to fail.

**Cost.** A producer waits for sends that were saved at once before, and gets at most 15/16 of the link's rate.

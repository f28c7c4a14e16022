# One client's backlog on a rate-limited link expired another's message

**Found by** a model tester (known bugs), on ea271bc.

**Symptom.** Behind 15,000 messages on a link of 500/s, another client's message waited 25 s, or expired.

**Cause.** A source saved any number of messages for a limited link, which is FIFO.

**Fix.** Under rules version 3, a source stays at most 5 s ahead of each limited link on a path, and divides that rate among its clients like its own `rate_limit`. It refuses nothing if the registry has only one client
that may write, or if a path that is at most 5 s slower avoids the link: a backlog that never became overdue would never fail over.

Serving the clients in turn would refuse nothing, but a saved message would have no first attempt yet, on which statuses and retries depend. Commit e47890b has that design, and `congestion-review.md` its defects.

**Not fixed.** Sources do not know of each other, so several can together exceed a hub's limited link. A message that is pinned to an avoidable link still waits behind its backlog.
Concurrent sends needed [a further fix](keyed-sends-bypass-link-share.md).

**Tests.** `TestBacklogOnARateLimitedLinkLeavesTimeForAnotherClient`; `TestKnownIssueSeveralSourcesExceedARateLimitedLink`, which is expected to fail.

**Cost.** A bulk sender gets `rate_limited` for sends that were saved before, and at most 15/16 of the link's rate.

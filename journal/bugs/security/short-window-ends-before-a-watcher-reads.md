# A short window ended before a watcher read the claim

**Found by** a model's reading of 54749450. On a virtual network, the receiver accepted a batch that one proposer and two watchers had forged, although honest watchers ran. That breaks P44 and P268.

**Cause.** A watcher read the claim log at most every 250 ms, and a link may have a window of 1 ms.

**Fix.** A watcher reads three times per window. From rules version 5 on, a claim stands for at least 100 ms, which bounds that rate.

**Tried.** Checking for a heartbeat at every read gave a window of 400 ms a second heartbeat, whose block delayed the delivery's: 810 to 870 ms per message instead of 810.
Heartbeats therefore keep their 250 ms.

**Rejected.** Refusing short windows breaks topologies that work today, and protects no existing link.

**Tests.** `TestWatchersChallengeWithinAShortWindow`, and one case of `TestLinkStateUnderRulesV5`.

**Cost.** With a window below 750 ms, up to 30 reads per second and watcher instead of 4. A window below 100 ms lasts 100 ms.

**Limit.** A gap of up to 1 s without a heartbeat is no outage, so it can still cover such a window.

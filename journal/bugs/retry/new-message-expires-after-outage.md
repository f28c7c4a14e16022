# A backlog drained at a fixed speed on an idle network

**Found by** a model tester (known bugs), on ea271bc.

**Symptom.** After an outage of 60 s at 1,000 messages/s, a new message waited 23 s behind the backlog, or expired.

**Cause.** A relayer delivered at 2.25 times the speed at which the batches were made, whatever the receiver could take. Without pacing, a hub collapses (`overload.md`).

**Fix.** That speed is now the start. After 3 s it doubles whenever a batch that was submitted at the present speed becomes final on time. A late batch or a refusal resets it. On a receiver with spare
capacity, the time to drain thus grows with the logarithm of the outage.

**Failed attempt.** At first every link doubled its speed. A model tester (the core under load) showed that this moves a backlog into the hub's outbox, where 204 of
another source's 1,100 messages expired (catch-up-expires-other-sources). A batch with transit now resets the speed: `TestOnlyBatchesWithoutTransitKeepADoubledSpeed`.
So the symptom remains on links that carry transit.

**Tests.** `TestLongBacklogDrainsAsFastAsTheReceiverApplies` (2 minutes within 12 s; 27% before), `TestSpeedDoublesOnlyAfterATimelyProbeOfADelayedLink`. `TestLargeBacklogIsPaced` is unchanged.

**Cost.** A catch-up can make its receiver apply blocks up to about 1 s late before it slows down. Each doubling takes a finality delay,
and a link is still FIFO, so a message with a timeout of a few finality delays can still expire behind a backlog.

## Links with transit

On ea271bc the standby took over a paced link every 5 s, each time with a new burst. Ending those takeovers made a link with transit slower than on that release.
It now gets 2.7 times the speed once a probe has been timely. Seconds of virtual time to catch up, over two hops at 25 messages/s of 4 KiB:

| Outage | Load continues | ea271bc | Without takeovers | With `transitSpeed` |
|---|---|---|---|---|
| 30 s | No | 11.4 | 12.3 | 10.8 |
| 30 s | Yes | 19.6 | 22.2 | 17.3 |
| 90 s | No | 33.6 | 39.0 | 33.1 |
| 90 s | Yes | 57.5 | 70.2 | 52.6 |

In the tester's case, 0 of the other source's 1,100 messages expire. The test is `TestTransitBacklogSpeedsUpWhileTheHubKeepsUp`.

**Failed attempt.** An initial speed of 2.6 for all links broke `TestLargeBacklogIsPaced`.

**Not fixed.** A new message still expires if its timeout is below about a third of the outage (`TestKnownIssueNewMessageExpiresBehindATransitBacklog`).
Doubling on a probe that is followed to the destination was considered and not built. Its answer takes seconds, during which the excess enters the hub's shared FIFO
outbox, and a link near its capacity then keeps that queue for the whole catch-up. A sound fix needs a queue per source at the hub.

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

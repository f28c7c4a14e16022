# A standby took over paced links, and honest batches were logged as gaps

**Found by** reading: `relayer.md` admitted both.

**Symptom.** A standby submitted 844 batches of a backlog of 60 s that its primary was delivering. A link limited to 10 packets/s counted 128 refusals with `sequence_gap`.

**Cause.** The standby only asked whether the link had reached a batch within 5 s. And the receiver checked the sequence of a pipelined batch without knowing that it had delayed the one before.

**Fix.** Before it takes over an advancing link, a standby compares checkpoint times, and waits while the link delivers at least 1.5 times as fast as the batches were made. A batch behind a paused or rate-limited one gets the same refusal, which is not logged.

**Tests.** `TestStandbyLeavesAPacedBacklogToThePrimary`, `TestBatchesBehindADelayedOneAreNotLogged`.

**Cost.** A primary that catches up at only 1.5 times that speed is not replaced.

# A leader whose state commit stalled kept the leadership

**Found by** a model tester (public bug reports), on ea271bc.

**Symptom.** With the fsyncs of its state blocked, a leader stopped applying, refused every send for its own lag, and went on sending heartbeats.

**Cause.** Only a log write in progress counted as a stall.

**Fix.** A leader hands over once it has applied no block for 2 s while a responsive follower is ahead, whatever the reason. Handing over for lag
alone was rejected by reading: on saturated machines every leader lags behind its followers, so the leadership would circulate.

**Not changed.** A leader whose fsyncs each take 1.5 s makes progress, and stays.

**Test.** `TestLeaderWithStalledStateCommitHandsOver`.

**Cost.** One comparison per follower and heartbeat.

# A rolling restart stopped a ledger whose neighbour was down

**Found by** a model tester (the operator's tools), in the fix for k1-undetected-rollback.

**Symptom.** With a finality delay of 2 s and one neighbour down, `restart --rolling` left the ledger waiting for that neighbour. So did the rolling
upgrade of an idle ledger from ea271bc (rolling-upgrade-stops-idle-ledger).

**Cause.** A restarted member counted as running only once a later block was final. The restart was faster than that, and an idle leader of ea271bc
closes no such block.

**Fix.** A follower that sees a started member also asks the leader to confirm a read. Only a serving leader does that, in both releases, and it takes
one round trip.

**Test.** `TestRollingRestartWithinTheFinalityDelayNeedsNoWitness`.

**Cost.** One read barrier per follower and start.

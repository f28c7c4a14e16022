# Concurrent rolling restarts livelocked while a member hung

**Found by** a model tester (operator tools).

**Symptom.** With one of seven replicas paused, up to six of six commands failed after two minutes, and listed healthy members as not ready.

**Cause.** A command stayed announced during sequential probes, of which one took 2 s, and withdrew for at most 1 s. Its last probes ran with an
expired context.

**Fix.** Probes run concurrently and end at the first conflict. After a failure, a command announces itself again only once a check without the
announcement has passed. At its timeout it reports the last complete check.

**Tests.** `TestRestartWithdrawsWithoutWaitingForAPausedMember`. `TestConcurrentRestartsFinishWhileAMemberIsPaused` runs the whole scenario, but the
livelock is random, and its one run without the fix passed.

**Cost.** A command that had to wait probes twice.

# A restart that waited for a hung member blocked the restart of that member

**Found by** a model tester (operator tools), as a lead.

**Symptom.** With one of four replicas paused and a restart waiting on another host, the restart of the paused one timed out.

**Cause.** The waiting command kept its announcement.

**Fix.** [It now waits without one](concurrent-rolling-restarts-livelock.md). Two commands in one directory still run in sequence.

**Test.** `TestWaitingRestartAllowsTheRestartOfAPausedMember`.

**Cost.** None of its own.

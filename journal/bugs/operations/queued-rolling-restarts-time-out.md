# Queued rolling restarts timed out although the queue advanced

**Found by** a model tester (the operator's tools).

**Symptom.** With one of 31 attestors paused, 8 of 30 concurrent rolling restarts failed after 2 minutes. A refused restart also advised `up` for
members that ran with a revoked certificate or without a key.

**Cause.** `lockGroups` had one timeout for the whole queue, and each turn waited twice for the paused member.

**Fix.** Each peer that is seen with a lease resets the timeout, once, so the wait stays bounded. An announcement does not, because it is no progress.
A queued restart polls for at most 500 ms before its announcement; the check under the announcement is unchanged. The refusal refers to `health` if
starting members cannot help.

**Failed attempt.** With the reset alone, the last restarts exceeded the 150 s that the tester's script allows a command.

**Tests.** `TestRestartTimeoutAppliesToEachPredecessor`, `TestRestartDoesNotAdviseStartingARunningMember`.

**Cost.** A restart can wait for `--timeout` once per peer.

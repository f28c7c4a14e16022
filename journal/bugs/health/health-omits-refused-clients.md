# `health` named neither a client at its share nor unreconciled owners

**Found by** a model developer, in the notes of ea271bc.

**Symptom.** A client's sends failed with `backlog_full`, `rate_limited` or, after a restore, `rolled_back`, and `health` showed nothing.

**Cause.** Neither the overview nor the process report had those facts.

**Fix.** The leader counts share refusals per client in its report, and the overview lists the unreconciled owners. The findings `share_exhausted` and `unreconciled` have
the status `ok`, like a closed channel, because the network serves the other clients.

**Not fixed.** An old disk still shows only if the leader kept running. Only that leader knows what the replica had acknowledged; to any other, an old disk is the same as
that of a follower that lagged. Damage to bytes that are never read needs a scrubber. The replica recovers in both cases, whether or not `health` names the cause.
`TestKnownIssueOldDiskIsNotNamedAfterTheLeadersRestart` shows the first.

**Tests.** `TestClientAtItsShareIsNamed`, `TestUnreconciledOwnersAreNamed`.

**Cost.** Two substring searches per response.

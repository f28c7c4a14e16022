# A follower with a stalled disk won the election

**Found by** a model tester (elections).

**Symptom.** After the leader's kill, a follower whose log write was stalled led for 2 s without serving.

**Cause.** Raft asks for votes before its own is written, and the others' votes can be a majority. A leader handed over only after 2 s of a stalled write.

**Partial fix.** A leader whose own vote is still unwritten hands over after two heartbeat ticks in which the others have committed entries that it lacks.

**Rejected by reading.** Asking for votes only after the own one is written adds an fsync to every election. The stalled candidate would also be in a later term than its peers.

**Tests.** `TestLeaderWithAnUnwrittenVoteHandsOverEarly` failed in all 12 seeds.

**Cost.** One more election if the winner's write of its vote takes over 0.4 s while a majority without it is faster.

**Fix.** A follower's first campaign waits for a write to its log, for at most 175 ms, so a member with a working disk campaigns first. That adds one fsync to a failover. The early handover remains for a disk that
stalls after that write. `TestFollowerWithAStalledDiskLosesTheElection` failed in all 12 seeds without it, and replaces the expected failure.

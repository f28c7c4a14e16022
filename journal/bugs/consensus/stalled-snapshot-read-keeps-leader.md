# A stalled read of a snapshot kept a follower recovering

**Found by** a model, by reading. Reproduced in the simulated group, not on real processes.

**Symptom.** While the leader's read of a chunk did not return, the follower that needed the snapshot stayed `recovering`.

**Cause.** The upload's timeout did not run during a read. The leader went on writing and applying, so no other check saw a stall.

**Fix.** The leader hands over after 10 s in one read. Another upload would read the same disk.

**First attempt.** With the usual choice of a successor, a group of seven with two such replicas did not recover. The successor is now the next current member in round-robin order.

**Test.** `TestLeaderWithStalledSnapshotReadHandsOver`.

**Cost.** A leader change if one read of 1 MiB takes 10 s.

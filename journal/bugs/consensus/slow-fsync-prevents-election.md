# One slow disk in a bare majority prevented every election

**Found by** a model tester (consensus).

**Symptom.** With 1.1 s per fsync on one follower of four, no leader served in the 40 s after the leader's kill. The term rose about once per second.

**Cause.** A vote is sent after its fsync. A candidate repeated its campaign within 1.05 s, and Raft's pre-vote discards the votes of the current term.
The other members' pre-votes raised the term too.

**Fix.** A member whose vote is pending neither starts nor grants a pre-vote. A candidate asks for pre-votes outside Raft, and stays a candidate until a
majority has granted one. So an election that needs a slow vote lasts as long as its write, and one that does not need it is repeated as before.
No frame has changed.

**Failed attempt.** At first a vote was pending only until its write ended. In 1 of 48 seeds another member's pre-vote passed while the vote was in transit.
It now stays pending for the write's duration once more, at most 200 ms.

**Rejected by reading.** A growing retry interval needs several failed terms, has to be bounded, and delays the election after a partition.

**Test.** `TestMajorityWithSlowDisksElectsALeader`, with 4 to 7 members and 0.3 to 3 s per write.

**Cost.** One more round trip after a split vote. Members of an earlier release still end an election early.

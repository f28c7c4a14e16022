# One stolen TLS key of a replica can lose a final block

**Found by** reading the trust model, which lets a minority lose its keys. 252f2ea9 narrowed that to signing keys. A weaker promise is no fix, so the words are back, and the bug is a known issue.

**Symptom.** In virtual time, three of five members commit a block and two of them fail. The third votes with an earlier log, and a member without the block leads.

**Cause.** Raft believes each member's vote, acknowledgement and log, and the TLS key is all that identifies a member.

| Option, all by reading | Result |
|---|---|
| Sign consensus frames with the validator key | Both keys are in one directory, so a thief has both. It also costs a signature per frame |
| Quorums that intersect in two members | 4 of 5, which ends the tolerance of two crashes. The thief can still lead, and send each follower another block |
| Byzantine consensus | It tolerates one liar of four, but not beside a crash or an old disk. It replaces Raft and the recovery rule |

**Test.** `TestKnownIssueStolenReplicaKeyLosesAFinalBlock`. No fix was built.

# A witness that missed a restore let the restored ledger reuse an ID

**Found by** a model tester (restore), on d6840f4.

**Symptom.** The only witness hung during `ledger restore`, and had seen no lost block. When it resumed, it confirmed the old incarnation.

**Cause.** Witnesses were the replicas' only source of the revision. And a leader served even if its term showed that a follower knew of the restore.

**Fix.** A starting replica [asks the sequencer](../operations/uncommitted-block-applied-on-dedicated-hosts.md). One that knows of a restore says so before each answer to a poll, in a frame of a new kind, so
one informed member is enough. A leader waits while its term is of a later incarnation than its state.

**Rejected.** Making the sequencer a witness of every ledger: its outage would stop every restart.

**Tests.** `TestLeaderWaitsForTheRestoreThatAFollowerStartedWith`, `TestPeersLearnOfARestoreFromAMemberWhosePollHasNotEnded`.

**Limit.** If no replica gets the revision from a file or a ledger, and no witness has it or a lost checkpoint, this is [a rollback that no witness saw](../consensus/undetectable-faults.md).

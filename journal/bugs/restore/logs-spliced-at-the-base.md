# Two logs were spliced at the leader's base

**Found by** a model tester (log comparison), by reading.

**Symptom.** In a simulated group, a returned disk won the election with a log that was compacted up to the followers' last index. They appended its
blocks to another history.

**Cause.** Without a block to compare, [the prefix check](returned-disk-splices-two-logs.md) let the terms decide, and a rolled-back group reuses
terms.

**Fix.** The query also has the time of the follower's last block. Either side takes that time from its stored state if the block is compacted. If the
leader's stored state is past that block, the follower rejects the append and gets a snapshot. The query is a new frame kind, for peers whose
incarnation is a multiple of 4.

**Rejected by reading.** Setting an unverifiable log aside. An idle leader that has just installed a snapshot has no block, so all its followers would
drop their disks.

**Tests.** `TestReturnedLeaderDoesNotExtendOtherEntriesAtItsBase` failed in all 16 seeds. `TestEqualLogsWithoutABlockNeedNoSnapshot` guards the cost.

**Cost.** A follower whose last block is the last one that its leader has compacted gets a snapshot instead of the whole retained log.

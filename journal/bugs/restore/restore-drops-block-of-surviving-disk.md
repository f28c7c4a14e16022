# A restore dropped a confirmed block of a surviving disk

**Found by** a model tester (restore), on 54749450 with four hosts. It was a known cost of [dropping uncommitted blocks](../consensus/kj1-uncommitted-block-applied.md).

**Symptom.** A client got three IDs, every replica was killed, and only the leader's disk survived. Each step of `ledger restore --from` exited 0. The ledger had forgotten the third message, which its destination had executed.

**Cause.** A restore keeps the entries up to the stored proven index. Only the next log write stored that index, so the leader confirmed a block that its own disk could not tell from an uncommitted one.

**Fix.** A replica applies a service block of its current term only once its log has stored a proven index for it. That covers confirmations, signatures and reads, on followers too.
If no append has stored it 20 ms before finality, plus twice the duration of the last write, the replica makes a write without entries.
An entry spans at most half of the finality delay less 30 ms, so that under load the next append comes first.

| Option | Result |
|---|---|
| Write when the block's Prepare starts | 40 fsyncs instead of 20 for 100 blocks of 40 ms, with a finality delay of 400 ms |
| Write just before finality, with the old span | The same: the next append came 10 ms before finality |
| The same with the shorter span | At most 22, the limit of `TestFramesAndSignaturesPerBlock` before the change. Chosen |
| Let blocks of earlier terms wait too | A new leader with disks of 1.1 to 3 s applied its backlog one write later, and a restarted one refused its first transaction as overloaded (10 of 48 and 40 of 40 seeds). Their write starts without a wait |
| A barrier for every block | Not built. It takes a round trip and a majority's fsync, and still proves nothing to the one disk that survives |

With writes of 3 s, a leader that waited for its own write handed over, although its successor needed that disk too. A write of the usual duration no longer counts as a stall in applying.

**Tests.** `TestRestoreKeepsEveryBlockThatTheSurvivorHasApplied` failed in 24 of 24 runs without the fix, for a leader and a follower, and for finality delays of 0, 400 and 3,000 ms.

**Cost.** One more fsync on each replica for an entry that no other follows in time: an idle ledger has two per block. It adds to the latency only if the finality delay is shorter than the replication and both writes.
The table has five replicas in virtual time, with 100 transactions/s and a block interval of 70 ms. Each cell is the fsyncs per second on one replica and the p99 beyond the finality delay, before and after. Full size was not measured.

| Finality delay | Writes of 2 ms | Writes of 50 ms |
|---|---|---|
| 0 | 14.3 to 28.6; 68 to 71 ms | 3.6 to 7.2; 326 to 376 ms |
| 100 ms | 14.2 to 14.2; 62 ms | 14.2 to 16.9; 62 to 153 ms |
| 400 ms | 4.8 to 9.5; 62 ms | 4.8 to 9.6; 62 ms |
| 600 ms | 2.4 to 3.6; 61 ms | 2.4 to 7.2; 61 ms |
| 1 s | 1.6 to 2.0; 61 ms | 1.6 to 4.1; 61 ms |
| 2 s | 0.9 to 1.0; 62 ms | 0.9 to 2.0; 62 ms |
| 4 s | 0.9 to 0.9; 61 ms | 0.9 to 0.9; 61 ms |

At 400 ms the next append comes 4 ms too late with this interval. A span that depends on the interval should save that write, and was not tried.

The lead of 20 ms put slow writes on the critical path. It is now 170 ms, with the old span, which is nearly the first option above ([measurements](../../measurements/cost-of-rules-5.md#the-cause-of-the-longer-tail)).

## What no disk proves

A follower that fails between its acknowledgement and the news of the commit has a block that may be confirmed. Its disk equals that of a run in which a later leader replaced the block, and a lost block contradicts it.
So the restore drops it (`TestKnownIssueRestoreDropsABlockWhoseCommitTheSurvivorMissed`). The replica first saves such blocks in its data directory. `ledger losses` and `ledger restore --from` name the file unless another disk has kept them (`TestRestoreSavesAndNamesTheBlockThatItDrops`).

**A witness could separate those runs** if it has the block's checkpoint. That was not built. The comparison needs the block applied, so the truncation would have to move from the poll to a leader, behind a wait for
the witnesses. A restore would then need witnesses that may be down or restored with it, and one replica of an earlier release would still make the group truncate in its poll. It helps only if that follower has the
only surviving disk, and it gains the last entry of a replica that had failed already.

## Keeping the survivor's tail: tried, and wrong

The hope was one rule at restore time that keeps the follower's block and also ends the leader's [wait for the write of a commit](../../measurements/one-large-machine.md#the-wait-for-the-write-of-a-commit).

**Attempt.** `getProvenIndex` returned the log's last index. The expected failure then passed, and six tests found a block that was never committed in the restored ledger, among them
`TestRestoreAppliesNoUncommittedBlock` and `TestRestoreAfterTheStartDropsAnUncommittedBlock`. 100 simulator seeds with a rollback passed, so the simulator does not guard this rule.

**No finer rule exists.** In a group of five, let a leader and one follower store block B, and stop that follower. In one run the other three then store B, and it is confirmed. In the other the leader fails, and they commit another block.
If B and its replacement reach no other ledger, the restore has the same disk, backup and witnesses in both. Keeping B in the second run applies a call whose client was told otherwise, or gives its ID to a second message.
So "keep B unless a witness contradicts it" is wrong too: only evidence for B is safe, and that exists only for blocks that have reached a witness.

**The same holds for the leader's wait.** Its disk differs between those runs only by a write that follows the majority's acknowledgements. Without the wait, it confirms B while the disks are still equal.

**What could shorten that wait** is a change of the replication, and not of the restore. Followers could acknowledge an entry from memory, and each member could store it, marked as proven, once a majority has done so.
That is one round trip and one write instead of two writes. It should be safe, because a restarted member votes only after a poll, as in Viewstamped Replication.
It was not built or modelled: it changes Raft's acknowledgements, the forwarders and the poll's floor, and needs a fallback for earlier releases. The follower above would then never store B, so the restore would lack it all the same.

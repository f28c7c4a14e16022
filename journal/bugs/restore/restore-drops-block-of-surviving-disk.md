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

## What no disk proves

A follower that fails between its acknowledgement and the news of the commit has a block that may be confirmed. Its disk equals that of a run in which a later leader replaced the block, and a lost block contradicts it.
So the restore must drop it. The replica first saves such blocks in its data directory. `ledger losses` and `ledger restore --from` name the file unless another disk has kept them (`TestRestoreSavesAndNamesTheBlockThatItDrops`).

**A witness could separate those runs** if it has the block's checkpoint. That was not built. The comparison needs the block applied, so the truncation would have to move from the poll to a leader, behind a wait for
the witnesses. A restore would then need witnesses that may be down or restored with it, and one replica of an earlier release would still make the group truncate in its poll. It helps only if that follower has the
only surviving disk, and it gains the last entry of a replica that had failed already.

# A disk of the lost blocks took over a restored ledger

This covers old-disk-overwrites-restored-ledger, old-disk-after-restore and the divergence in replace-keeps-old-disk.

**Found by** three model testers (replication and storage, restore, several hosts), on ea271bc.

**Symptom.** After a restore, one replica returned on the disk that it had before. It won an election and sent its snapshot to the others, or followed with another state,
or led a ledger that could not commit.

**Cause.** A restore started a new incarnation only in the gateway. Raft continued from the backup's term, so the lost log had higher terms, or other entries under the same terms and indices.

**Fix.**

- A term is the incarnation times 10¹³, plus 10⁹ for each forced recovery, plus the elections. A group that knows of the restore at its start begins there. A leader that
  applies the revision later campaigns for that term. No frame and no file changes, so ea271bc follows such terms.
- A higher term alone leaves the old disk a follower with the lost state. So a replica holds back the appends and heartbeats of a later history's leader, and sends it the position and
  the hash of its last block. It follows if the leader has that block. If not, it sets its data aside for good. If the leader has compacted that far, the snapshot replaces the data, which is kept too.
- Such a replica keeps its term and takes the leader's term as its floor, so it needs no new poll.

**Rejected.** Setting aside every disk without an entry of the new history would empty the restored majority itself when the first election is interrupted. Comparing only terms and indices
misses a ledger that ran from its backups before it got the revision.

**A failed attempt.** A member that had been cut off stopped for its state digest before it heard from the leader. The digest now stops only a replica whose log a leader has accepted:
`TestDifferentDigestStopsOnlyAReplicaWhoseLogIsAccepted`.

**Not fixed.** A ledger that runs from old disks with neither a restore nor a forced recovery is in no new history. Until the restore, a returning disk can still replace what it has done since.
A ledger that ea271bc restored is protected only once a replica of this release has led it.

**Tests.** `TestDiskOfAbandonedHistoryIsSetAside`, `TestRunningMemberOfAbandonedHistoryIsSetAside`, `TestLaggingDiskOfRestoredHistoryIsKept`. The simulator returns such a disk after its restores.
The Spin model has no histories.

**Cost.** One election when a running ledger installs a restore, or when a ledger that ea271bc restored first has a leader with this release. One round trip before a replica
first follows a new history. Data that is set aside takes space until an operator deletes it.

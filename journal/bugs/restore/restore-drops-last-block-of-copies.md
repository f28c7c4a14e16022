# A restore dropped the last final block of its copies

**Found by** the simulator: seed 2168 at 53abedfc, the only failure of seeds 1 to 3,000. It has not been shown on real processes.

**Symptom.** All four replicas of `b` return to copies whose logs end with the final block 341, at index 194. They start, wait as copies, and elect leaders. One disk is then corrupted and another replaced.
At the restore, the two remaining replicas truncate their logs to index 193, and the new incarnation has another block 341. The rollback itself had lost the blocks 342 to 419.

**Cause.** A poll proves an entry from a majority's acknowledgements in that entry's term, so only until the first copies join and change their terms. Members that ended their polls later lacked the proof,
and a waiting leader told its proven index only to followers that were behind. The proof was lost with the disks that had it.

**Fix.** Members pass the proof on. One that does not serve precedes its answer to a poll with the position of its last proven service block, and a member with that entry takes it.
A leader that has not served reports its proven index to every follower, which stores it.

| Option that lost | Why |
|---|---|
| Copies stay in their poll until the restore, without an election | It keeps the proof only while a majority of the untouched disks lasts. A lost disk would take its acknowledgement with it, and no leader would copy the block to its replacement |
| Send the proven index itself | It also passes entries without service blocks. Snapshots reuse terms while they wait, so a survivor may have an uncommitted block at such a position |
| Count the answers of unverified terms as acknowledgements | They may have got the entry from a later leader, which proves nothing (figure 8 of the Raft paper) |

**Tests.** `TestRestoreKeepsTheLastBlockOfCopiesThatHaveRun` failed in 6 of 8 seeds without the fix.

`TestPollProvesNoBlockAtAReusedPosition` was written to guard the second row, and failed on the old code too: the poll counted the waiting snapshots' entries as acknowledgements of the survivor's uncommitted block.
The frame therefore also has the term of the sender's last service block, and an answer without one in that term proves none. If the frame is lost, or the sender runs an earlier release, the answer still counts.

**Cost.** One frame kind, which only replicas of this release get, and one small frame per tick while a leader waits.

# A group that restarts without all its members stays recovering

This covers k13-three-of-four-stay-recovering and k3-restart-with-minority-down. **Both are open.** They lose no data and give no wrong answer.

**Found by** the notes of ea271bc, and shown on ea271bc by model testers.

**Symptom.** After `down`, three intact replicas of four wait for the fourth. In a group of five or six with two down, one more restart makes it wait for all.

**Cause.** A replica cannot tell an intact disk from an old one, so only a leader or all members can prove that it is current.

**Why it stays.** These options were considered, and none was built.

| Option | Objection |
|---|---|
| Let three recovering members of four proceed after a delay | Safe while only one disk is old. But a restore puts backups on most disks, and promises to continue from a survivor. A survivor that starts after the delay would lose its final blocks, as in [forced-recovery-skips-intact-disk](forced-recovery-skips-intact-disk.md). `TestRestartedMembersWaitForTheOnlyIntactDisk` has that case |
| The same for five, six or seven | `models/check-recovery.sh` has counterexamples for five and six |
| A record of a clean stop | Every backup that follows the manual has it |
| Inode numbers or change times | A filesystem snapshot keeps them |
| A counter outside the data directory | A machine's snapshot takes it back too, and it misses a stand-in that ran on another machine |

`up --force-recovery` is the operator's statement that the disks are not old. It ends the wait after 2 s, and a member that returns with other blocks is now set aside.

## Counterexamples

A rule sees only the disks and answers of the running members. In each history below a majority commits a block while the others are cut off. All of that majority but the silent member
then return to copies from before the block. The running members are now exactly as in the scripts, where nothing was lost, so a rule that serves there loses a final block here.

| Members | The block is on | Old disks | Is that a fault which must lose nothing? |
|---|---|---|---|
| 5, as in k3 | The silent member and the two that restarted | 2 | Yes, a minority. No safe rule exists |
| 7 | The silent member and three that restarted | 3 | Yes, a minority. No safe rule exists |
| 4, as in k13 | The silent member and two others | 2 | It is no minority, but step 1 of a restore promises that nothing is lost if one disk has every block. No rule keeps both |

`TestSilentMemberMayHaveTheOnlyCopyOfAFinalBlock` runs all three: waiting keeps the block, and proceeding loses it. The model agrees for four members:

| Rule | Damaged disks | Restarts | Result |
|---|---|---|---|
| Proceed without one member | 1 | 3 | Safe, 18.7 million states |
| Proceed without one member | 2 | 2 | Unsafe after 56,241 states |
| Wait for all | 2 | 2 | Safe, 1.2 million states |

Six members have no such history in k3, because every majority includes one of the three that kept running. The model refutes only the plain partial poll there. A rule that first moves those three to a higher
term might be safe, and was neither modelled nor built. `TestKnownIssueAllMembersButOneWaitOnIntactDisks` shows the wait for every size.

## With recognized copies

Since [copied disks](../../decisions/copied-disks.md) are recognized, a poll could end without one member if all others report originals. Volume snapshots still look like originals, so the model counts both kinds (`UNRECOGNIZED`).

| Members | Old disks | Unrecognized | Result |
|---|---|---|---|
| 4 | 2 | 0 | Safe, 1.9 million states |
| 4 | 2 | 1 or 2 | A committed entry is lost |
| 6 | 2 | 0 or 1 | No loss in a guided search, which is not exhaustive |
| 6 | 2 | 2 | A committed entry is lost, although that is a minority |

Waiting for all members loses nothing in these cases, so both sizes keep waiting. For four, the loss needs half of the disks; serving there would give up the promise that one surviving disk is enough.

A witness without a leader could answer from several of its disks, if any such set has every committed entry while a minority is old (`WITNESS_DISKS`).

| Members | A majority answers | All but one answer |
|---|---|---|
| 4 | Complete | The same set |
| 5 | Misses an entry | Misses an entry |
| 6 | Misses an entry | Complete |
| 7, by counting | Misses an entry | Misses an entry |

The missed entry may be the only evidence of the asking ledger's rollback, and a machine's snapshot takes the replicas of both ledgers back together. So a majority's answer is not enough.
The two complete cases were built later: [witness-without-a-leader.md](../../decisions/witness-without-a-leader.md). The wait is transitive, and 34 of the
reference network's 60 ledgers have five or seven replicas, so a lost machine would nearly always still stop all of them.

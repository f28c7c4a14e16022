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

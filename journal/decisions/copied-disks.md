# A ledger on copied disks

**Problem.** `down`, `cp -a` of an earlier backup and `up` gave one ID to two messages whenever no witness had anything of a lost block.
[undetectable-faults.md](../bugs/consensus/undetectable-faults.md) called that run equal to a power cut, and four known issues were holes in ever finer rules about the witnesses' evidence.
The premise was wrong for every restore that copies files: the copy is another file.

## Recognizing a copy

`ORIGIN` contains its own inode number and birth time.

| Option | Verdict |
|---|---|
| Inode number alone | ext4 reuses the number after `rm` and `cp -a`. It remains the fallback without a birth time, and on macOS, where a copy can keep the birth time |
| Change time | `chown`, `chmod` and a new hard link change it, and container volumes get a `chown` at each start |
| Device number | A remount can change it |
| A file that is written once | A copy into the existing file, or a tool that skips unchanged files, keeps it valid. So an original replaces it at each start, state commit and stop. That costs two syncs each time |
| Replacing it, and nothing else | A backup of hard links keeps the old inode with its valid content. So the replica overwrites the old content after the rename |
| A file of constant size | `down`, a backup and `up` take under a second, so the next file had the backup's size and modification time, and `rsync` skipped it. After a crash before the next commit, the ledger reused an ID. Padding now gives 64 successive files different sizes |

A copy keeps the mismatch, so it needs no second mark, and a crash at any point leaves either the old or the new valid file.

## Keeping the group from serving

A committed entry is on a majority, so it is safe if originals > members - majority.

| Option | Verdict |
|---|---|
| Count copies as empty disks, which elect nobody | The least code. But the group could not learn of its restore without a restart, nor answer its neighbours' checks |
| The leader counts the originals at each election | Wrong. A waiting group raises its terms. If the operator then puts three of five originals back, a copy wins the election, counts three originals, and serves without their last blocks |
| A second durable mark for disks that have followed such a leader | It must be spread, and cleared on every replica at the right moment. A crash between two of those writes undoes a restore |
| **A range of terms** | Chosen. The poll decides once, and the group joins in the upper half of its history's terms. Raft stores and spreads that. A restore and a forced recovery already move to another history, so nothing has to be cleared |

The cost of the range: its logs beat every original's. So a poll that finds enough originals does not join while an answer has such a term, and the replica with that term sets its data aside.

**Two wrong guesses,** which stopped a restored ledger again. The 200 usual seeds found neither; seeds with file copies and a rollback did.

- No answer with such a term counted as an original. Members that were cut off during the restore then made one more copy a majority (1 of 300 seeds). They have acknowledged nothing in the later history, so they count.
- A poll is no snapshot. A slow member combined the copies' answers from before the restore with one log from after it (18 of 800 seeds). A poll with too few originals now counts only if the one before it had a floor of the same history.

**A restore is used once.** The first design let any known restore release the copies. But an operator who restores, finds that the backup was the wrong one, and copies another, starts with the same revision.
So the restore also has a permit, which works once: [restore-permit.md](restore-permit.md).

**A directory that is replaced under its replica.** The first design wrote a new `ORIGIN` by path at each commit and stop. So `rm`, `cp -a`, `down`, `up` turned the copies into originals, and the ledger reused an ID, with `cp -a`, `tar` and `rsync --delete`.
The replica now compares the file with the one that it last read or wrote, and stops if they differ. Marking the directory as a copy and continuing is not enough: the process acknowledges entries into unlinked files, and clears the mark once it is current.

**Originals beside running copies.** Only a poll set an unverified log aside, and a running replica does not poll, so the originals waited until it restarted. They now send it `frameOriginalsPresent`, and it polls again.
Setting the data aside on that frame would be shorter, but a late frame could then remove the most advanced log.

**Mixed groups.** The flag is the kind of the poll's reply, not a frame before it, because a lost frame would turn a copy into an original. 635ed7f gets the old reply, counts every disk as before, and serves in any term.

## What remains

A volume snapshot, and a directory that is renamed away and back, keep their identity. `up --await-restore` marks them. Without it the witnesses are the only check: `TestKnownIssueVolumeSnapshotsOfEveryLedgerReuseIDs`.

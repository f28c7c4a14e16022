# A backup of a serving ledger, and its restore

**Problem.** A backup meant stopping, copying and starting each replica, 46 of them in one user's network. A copy fitted only its own replica, nothing checked it, and the restore took six steps.

## What the file has

| Option | Verdict |
|---|---|
| An archive of the data directory | Not built. It ties the file to the disk format and to one replica, and has log entries that are not final |
| The follower's last stored state | Consistent, but up to 45 s old: a message that executed before the command was missing in the test |
| **The [snapshot stream](snapshot-catch-up.md), after a linearizable read and a state commit** | Chosen. A stored state ends with a whole, applied and proven entry. The read also refuses a ledger that does not serve |

A transfer is not resumed. Catch-up resumes because all members commit at one announced index and keep the stream open, which pins their data files. For a backup of 600 MB, starting again costs 10 s.

The header has the hash of the ledger's last revision. A restore from a directory without that revision would fork the registry, and could repeat an incarnation.

## The cost for the ledger

After each MiB, the source pauses for seven times the duration of its read. That needs no rate that fits one host, and a busy machine slows the backup. It gave 42 to 69 MB/s.

Three ledgers on one shared machine and disk, 10,000 messages/s into the saved ledger, 320 to 600 MB of state, backups in a loop. Overhead p99 in ms, of alternating runs of 11 or 12 s:

| Load average | No backup | One sync at the end | Output in memory | A sync every 2 MiB |
|---|---|---|---|---|
| 40 to 66 | 187, 197, 141, 141 | 380, 391, 427, 442 | | |
| 130 to 220 | 255, 268, 248 | | 255, 264, 190 | 277, 275, 191 |
| 70 to 120 | 351, 189, 223 | 324, 405, 508 | | 188, 249, 113 |
| 120 to 220 | 192, 191, 221, 256 | | | 191, 191, 266, 264 |

**A wrong guess:** that the follower's reading was the only risk. The first version doubled the p99, because the command's one sync of the whole file delayed every log on that disk.
With small syncs, the effect is below the noise of these runs, which is larger than the 20% of the goal. The reference network at its peak was not measured.
A backup added 0.2 cores to the replicas, and took 0.2 in the command.

## The restore

It is the existing restore with its [permit](restore-permit.md). `Install` marks a disk as a [copy](copied-disks.md) before the manifest names the backup's state, so no order of the steps serves without an unused permit.
Without that mark, `TestInterruptedRestoreFromAFileReusesNoID` serves on the old restore.

| Question | Options | Chosen |
|---|---|---|
| A surviving disk | Always replace it: simple, but loses blocks that still exist | Keep it if it is as advanced as the backup. Refuse if such originals intersect every majority. `--discard-disks` overrides both |
| A repeated command | Continue whenever a valid permit exists: needs no record, but would make the remaining hole of that permit the usual path | A record with the file's checksum, written after the revision. It authorizes nothing, and without it the command signs again, which skips one of 100 incarnations |
| Several hosts | Upload the file to waiting replicas: one command, but a new way to write a replica's disk over the network. Or hosts first, which sets data aside before the operator's checks | The operator signs, each host installs and starts, and the operator finishes. It is one command line in all three steps |

**A wrong guess:** that a healthy replica means a serving ledger. The probe of `up` accepts `rolled_back`, so the command refused a ledger that awaited its restore, and could have ended before it served.

With all disks of a ledger deleted under 2,000 messages/s, the command was killed 13 times, after 0.04 to 1 s, and then finished. The audit had only the documented results of a rollback
(unknown outcomes, and events of the lost blocks), and no second execution or reused ID.

| State | `backup` | `backup verify` | `ledger restore --from`, 5 replicas on one disk |
|---|---|---|---|
| 4 KB | 0.09 s | | |
| 3.8 MB | 0.34 s | | 1.6 s, with the disks installed before |
| 361 MB | 5.9 s | 0.6 s | 12.5 s |
| 605 MB | 10 s | | |

## What remains

On several hosts, no step sees all disks, so nothing refuses a restore of a ledger that lost none.

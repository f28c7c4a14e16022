# The port of the storage redesign

## Problem

At 30,000 messages/s, 635ed7f wrote 30 KB per message. That is 900 MB/s, and an ordinary disk fell behind. Commit e47890b had the cure
([disk-writes.md](disk-writes.md)), but main had had 320 fixes since, and reverting its removal conflicted in 142 files.

## Options

| Option | Result |
|---|---|
| Merge e47890b | Refused. It changed rules version 2 in place, cannot open the data of ea271bc, and deletes six files that main has fixed |
| Port its storage alone | Chosen. It changes about 200 lines outside `internal/storage`, no rule and no wire format |
| Migrate old directories | Not needed. The files of formats 1 and 2 are valid in format 3, so opening rewrites only the manifest |

## Defects that the port had to fix

| Defect | Fix |
|---|---|
| e47890b kept the disk version at 2. An older binary then took deltas for corruption, and 47 of 47 replicas set their data aside | Version 3, stored before the first append. An older binary refuses the directory and changes nothing |
| The cache of decompressed frames is keyed by index, and a restore truncates applied entries | `Truncate` clears it |
| `ReloadState` lost its log, and `checkState` ignored the entries that deltas need | Both handle the log |
| The trial port dropped the bound on a relayer's reads of the log, so one page could block a replica for 2,048 disk reads | At most eight per page, as in e47890b |

## Gain by itself

635ed7f and 44e9bb1 alternated on 32 otherwise idle EPYC cores, as an ordinary user: the reference network at 30,000 messages/s for 60 s, a 15 s window,
an 8 MB history and a 16 MB event log. All 1,800,113 messages of each run executed, and each audit was clean.

| | 635ed7f | With the port |
|---|---|---|
| p99 overhead, ms | 20,365; 17,236; 10,191 | 1,203; 1,109; 302 |
| p50 overhead, ms | 872; 1,111; 397 | 150; 194; 140 |
| Disk per message, KB | 30.4; 29.7; 30.6 | 10.5; 10.1; 10.6 |
| Cores under load | 22.6; 19.3; 20.7 | 21.6; 20.6; 21.2 |
| Retries, thousands | 194; 208; 199 | 0 |
| I/O wait, % | 15.3; 14.2; 15.7 | 1.3; 0.9; 1.1 |
| Stolen time, % | 0.6; 4.1; 0.0 | 0.3; 3.1; 0.1 |

The disk is no longer the limit, and the CPU is. The cause of the two tails above a second was not isolated: the same storage had 269 to 579 ms on
another machine of that type ([runtime-port.md](runtime-port.md)).

## Faults on real processes

A model that wrote none of the port ran these on three ledgers in a line. It then compared every inbox entry with the payload that it had sent, and verified
25 to 60 proofs, under several leaders. No confirmed message was lost, changed or repeated.

| Fault | Count | Confirmed messages |
|---|---|---|
| SIGKILL of one replica, a majority, a ledger or all; wiped disks | 20 on ext4, 9 on ramfs, which has no direct I/O, and 8 on one core | 39,000 |
| A shutdown of ext4 without a flush, under all replicas at once | 8 | 12,390 |
| A full tmpfs and a full ext4 under all replicas | 6 each | 22,000 |
| Flipped bytes in logs, data files and tables; many in a running leader's log | 18; 6 leaders | 23,900 |
| Snapshots to wiped replicas that were paused after their start | 8 | 15,100 |
| Restores that dropped 4 to 6 entries on each replica | 4 | 5,892 |
| Directories of the three earlier releases, which afterwards refuse them and change nothing | 3 | 35,200 |
| An upgrade from 635ed7f under `bench`, with wiped replicas in mixed groups | 1 | 71,637, by its audit |

One documented bound failed. A replica asked its disk to compact only when its own base had moved, which takes new entries of about the size of the oldest one.
A quiet ledger therefore kept 63 MiB of log after its inbox was released. It now asks whenever the disk's base is lower, and keeps 28 MiB. Asking after every
commit would also trim the spare segments, of which a quiet ledger keeps up to twice its last burst, but would add a disk job to every simulated commit, and change what each seed does.

The in-memory file system tears at 4 KiB, so the crash tests never split the page that an append writes again. `TestRepeatedPowerLossesThatTearSectors` gives each
512-byte sector any of its versions since the last sync. The log passed. A disk that garbles a sector during a write is outside that model, as it was for 635ed7f.

## Uses of Pebble outside its advice

| Use | Decision |
|---|---|
| A snapshot stream holds an iterator | Kept. It retains the tables of one commit (`TestStalledSnapshotRetainsOnlyItsOwnTables`). `NewSnapshot` would retain the same values inside newer tables, and still needs an iterator to read them |
| Private file names, and a sleep in the listener of errors | Kept. `TestFailedWriteOfEachKindOfFileIsReturnedAndReadsContinue` fails if a name changes, or if a read waits for the failed write |
| `DisableWAL` | Kept. `TestPowerLossBeforeEveryWrite` covers it |
| A constructor for tests | The port replaced it with `serialScheduler` |

## With the other changes

635ed7f and f3f3db0, which also has the runtime, the stages, the split of the gateway and rules version 4, alternated under the same conditions on a third machine.

| | 635ed7f | f3f3db0 |
|---|---|---|
| p99 overhead, ms | 16,081; 30,507; 23,937 | 451; 335; 296 |
| Cores under load | 21.3; 17.4; 19.1, with a backlog | 21.2; 21.6; 21.2 |
| Disk per message, KB | 28.6; 32.5; 30.9 | 10.4; 10.7; 10.9 |
| I/O wait; stolen time, % | 7.1, 23.0, 18.7; 2.8, 1.4, 0.7 | 1.0, 1.0, 0.7; 1.1, 0.1, 0.0 |

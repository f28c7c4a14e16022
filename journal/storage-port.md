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

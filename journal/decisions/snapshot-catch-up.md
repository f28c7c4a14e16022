# A distant replica catches up at the speed of its link

**Problem.** On 635ed7f, a wiped replica 80 ms from its peers never became current while its ledger had 1.6 GB of state and 12 MB/s of log. One 1 MiB chunk per round trip gave 9 MB/s,
and after 1 GiB of log the leader dropped what the snapshot needed. A leader change discarded the transfer.

**Roofline.** With the state S, the link's speed R and the log's rate L, the time is S / (R - L): 57 s for 5 GB at 100 MB/s. The log that accumulates during the snapshot is S × L / R.
That is below S exactly when catching up is possible, so the bound on the retained log is 1 GiB plus the received part of the snapshot.

## Surviving a leader change

| Option | Result |
|---|---|
| The former leader finishes its upload | Not built: it does not cover a crash |
| A follower is the source | Not built: an installed snapshot stands for the leader's comparison of the logs, and after a divergence the leader's state is the one to copy |
| Resume by content, per queue | Not built: a second stream format, and pairs change in place |
| All members commit at one announced index and open the stream | Chosen. The stream depends only on the content, and its running checksum rejects another prefix. The receiver still installs what its present leader has. One new frame, and no change of the old ones |

The successor reads and discards the prefix. Advancing every member's stream with the acknowledgements would save that time, but would read the whole state on every disk in each transfer.
The snapshot starts up to one finality delay later, at most 1 s, or after 2 s from the last commit if the announced entry does not commit.

## What each part gains

`TestDistantFollowerCatchesUpAtTheSpeedOfItsLink` and its neighbours scale 1 MiB to 1 KiB. The snapshot has about 2,030 chunks. Each row removes one part.

| Without | Result |
|---|---|
| The window | One chunk per round trip, an eighth of the link; the test times out |
| The limit on the queueing delay | On a link of 20 chunks/s, heartbeats wait 1,018 ms instead of under 400 ms |
| The larger bound on the log | 2 snapshots, 4,033 chunks |
| The announcement | 3,036 chunks after a crash of the leader halfway |
| The receiver's last block in the retained log | 2 snapshots if the leader crashes just after the install: its successor cannot compare the logs |

Two wrong guesses. Reporting the finished snapshot to Raft made it continue after the index of its own, older request, and so send another one; the leader now resets the follower's progress.
And a leader that consumed its stream restarted the transfer when it led again; it now keeps the upload.

The window for appends, 16 MiB, was left alone: at 80 ms it allows about 200 MB/s.

## Real processes

On a shared machine with a load average of 25 to 100. The scenarios delay and limit frames in the receiver, so TCP's own window plays no part in them.

| Run | State | Link | Time | Share of the link | p99 of the ledger's messages |
|---|---|---|---|---|---|
| `replica-catch-up`, one run | 1,088 MB | 100 MB/s | 14.3 s | 88% | 168 ms |
| `replica-catch-up-failover`, three runs | 728 to 752 MB | 50 MB/s | 23.4 to 24.5 s | 85 to 88% | 180 to 227 ms |
| The same, one run | 779 MB | 60 MB/s | 20.9 s | 82% | 172 ms |
| A TCP proxy with 80 ms | About 900 MB | No limit | 11 s | | |
| `tc` without load | 24 MB | 10 and 5 Mbit/s | 24 and 48 s | 80% | |

**A correction.** The scenario counted each payload twice, so its shares of the link above are too high. [Later runs](../measurements/faults-on-small-machines.md) have the corrected figures.

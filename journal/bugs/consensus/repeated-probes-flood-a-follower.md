# A leader sent a probed follower 1 MiB for every read

**Found by** a model tester (the core), as stalled-follower-causes-probe-flood and slow-follower-never-catches-up.

**Symptom.** A follower with a stalled disk received over 100 MB/s. One that restarted behind a 10 Mbit/s link never caught up.

**Cause.** Raft repeats an unanswered probe, with its entries, after each heartbeat response. Every read causes a heartbeat.

**Fix.** A repeat of a probe has no entries. That alone left three costs per read, measured in the simulated group:

- Raft still read the entries from the leader's log: 20 MB for 200 reads.
- A stalled follower queued a response to each empty append, also outside probing: 400 for 200 reads.
- A follower whose write of a snapshot's chunk was stalled refused the next leader's upload, which started again at once: 1,000 chunks for 1,000 reads.

So Raft gets one heartbeat response per tick from a follower that has answered no append for 200 ms, unless reads need that follower for a majority.
The response still counts for the read lease and the quorum check. A follower that is writing an earlier chunk lets the leader repeat the new one with backoff.

| Real processes, one run each | Empty repeats alone | With the limit per tick |
|---|---|---|
| 6 MB behind 3 Mbit/s | 33 s, 12.5 MB sent | 25 s, 9.3 MB |
| 40 MB behind 10 Mbit/s | 81 s, 101 MB, from a snapshot | 39 s, 49 MB, from the log |
| Reads/s before and during a stall | 1,215 and 1,108 | 1,482 and 1,224 |

The machine was shared, and the cause of the snapshot was not examined, so these runs prove no gain in speed.

**Tests.** `TestReadsDoNotRepeatTheEntriesOfAnUnansweredProbe`: 50 reads sent 5 MB before the fix. `TestFollowerCatchesUpFromTheLogOverASlowLink`,
`TestReadsCauseNoWorkForAStalledFollower`, `TestStalledDownloadDoesNotRestartTheNextLeadersUpload`. `TestStalledFollowerConfirmsReadsThatNeedIt` guards the exception.

**Cost.** One more round trip after a lost probe. If a second follower fails, reads that then need the stalled one wait for a tick, for up to 400 ms.

# A leader sent a probed follower 1 MiB for every read

**Found by** a model tester (the core), as stalled-follower-causes-probe-flood and slow-follower-never-catches-up.

**Symptom.** A follower with a stalled disk received over 100 MB/s. One that restarted behind a 10 Mbit/s link never caught up.

**Cause.** Raft repeats an unanswered probe, with its entries, after each heartbeat response. Every read causes a heartbeat.

**Fix.** A repeat of a probe has no entries.

**Test.** `TestReadsDoNotRepeatTheEntriesOfAnUnansweredProbe`: 50 reads sent 5 MB before the fix.

**Cost.** One more round trip after a lost probe.

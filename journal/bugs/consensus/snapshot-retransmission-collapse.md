# A snapshot filled a slow link with duplicates

**Found by** a model tester (public bug reports), on ea271bc.

**Symptom.** At 10 Mbit/s, a snapshot of 24 MB took 262 s and 326 MB. At 5 Mbit/s, a transfer to a follower that had been paused never ended.

**Cause.** A chunk was repeated every 800 ms, and each duplicate delayed the next chunk. Heartbeats waited behind the chunks, so the follower began a pre-vote, forgot its leader and dropped the chunk.

**Fix.** Each repeat doubles the timeout, up to 6.4 s. A chunk that needed no repeat sets it to 800 ms plus twice its own round trip. A follower accepts chunks from its term's leader during a pre-vote too,
and counts them as contact. A download that gets no chunk for 20 s is deleted; it used to stay until the next one.

**Not fixed.** A chunk of 1 MiB must still be acknowledged within 10 s.

**Tests.** `TestSnapshotOverSlowLinkRepeatsFewChunks`, `TestDownloadEndsWhenItsLeaderIsSilent`.

**Cost.** A chunk that is really lost is repeated up to 6.4 s later.

# Large blocks on slow links caused repeated elections

**Found by** a model tester (public bug reports), on ea271bc.

**Symptom.** With uplinks of 100 Mbit/s, a batch of 20 MB raised the term by 6 to 12.

**Cause.** A block travels as one frame with the heartbeats behind it, and only a complete frame counted as contact.

**Fix.** The transport reports a frame's progress at most every 100 ms and 32 KiB. A follower counts that as contact, and tells the leader in a frame
of a new kind. An unasked heartbeat response was rejected by reading: Raft would answer it with another copy of a probe's entries.

**Tests.** `TestSlowLargeFrameCausesNoElection`, `TestSlowFrameIsReportedBeforeItEnds`.

**Cost.** A leader with a very slow uplink is no longer replaced. A leader of ea271bc counts the new frames as malformed.

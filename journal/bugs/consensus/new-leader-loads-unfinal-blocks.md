# A new leader loaded every block that was not final in one event

**Found by** a model tester (public bug reports), on ea271bc.

**Symptom.** With 600 MB waiting for finality, a failover took 1.9 to 6.4 s, added up to 700 MiB, and often repeated.

**Cause.** `startProposer` read all those blocks into one slice. Before that, each campaign made Raft read them all in search of a change of the
membership.

**Fix.** The leader reads 8 MiB per event, and sends heartbeats and serves reads in between. During a campaign the log returns blank entries, since it
has no change of the membership.

**Not fixed.** Writes are refused with `overloaded` until the scan ends, which still takes time in proportion to those blocks. Keeping the admission
state on followers would remove that, but makes every replica decode every transaction twice. `TestKnownIssueNewLeaderRefusesWritesWhileItReadsPendingBlocks` shows it.

**Test.** `TestFailoverReadsPendingBlocksInBoundedEvents`, after a crash and after a handover.

**Cost.** 1 ms per 8 MiB of the scan.

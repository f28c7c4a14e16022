# A follower that set its disk aside never recovered

**Found by** the simulator (seed 4158 at commit b9f9f31).

**Symptom.** Without any rollback, a follower set an intact disk aside, and then dropped every heartbeat of its leader.

**Cause.** Its log ended at the leader's base, and it had acknowledged that index. A second comparison, that of a stopped machine, took the
unverifiable log for a different one. The leader kept the acknowledgement, because the follower's process incarnation had not changed.

**Fix.** An unverifiable log is now [neither acknowledged nor reset](logs-spliced-at-the-base.md). A reset after an acknowledgement remained possible
under a leader of an earlier release, which compares no logs. There the follower draws a new incarnation.

**Tests.** `TestFollowerThatStopsAtTheLeadersBaseCatchesUp`, `TestDiskThatIsSetAsideUnderAnEarlierReleaseCatchesUp`.

**Cost.** A stopped follower whose log cannot be compared still keeps the generation that the snapshot replaces, because its ledger may have been
rolled back.

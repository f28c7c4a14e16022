# Three frames had changed under rules version 4

**Found by** two model testers (core; operator's tools), in the first upgrade from 54749450. While two leaders ran different releases, their working links read as unreachable. Messages took an optimistic detour or waited three windows,
and an ordered one expired. `host drain` found no successor.

**Cause.** The changes after 54749450 treated rules version 4 as unreleased. The heartbeat got a byte in its middle, the load report two numbers, and a leader asked followers to forward appends. The upgrade test had no network of that release.

**Fix.** A heartbeat with a tick level has version 2, the stolen fractions end the report, and all three are sent only under rules version 5. A comparison of every changed encoder with 54749450 showed no fourth.

**The same mistake elsewhere.** A restore activated "the newest rules", and after a move of the sequencer checked the binaries only for version 4. With version 5 that would have stopped replicas of 54749450. It now activates version 4, which is what it needs.

**Tests.** `TestHeartbeatWithoutATickLevelIsThatOfRelease54749450` and `TestReportBeforeRulesV5IsThatOfRelease54749450` have that release's bytes. The case "rules version 4" of `TestBusyLeaderSendsAnEntryOncePerBranch` failed without the fix.
`TestTickLevelIsSentOnlyUnderRulesV5` checks the condition.

**Cost.** Until `activate-rules`, a hub's leader sends every append itself, neighbours do not follow its ticks, and the balancer ignores stolen time.

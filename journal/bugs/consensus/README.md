# Bugs: elections, replication and reads

The open ones are in [known issues](../../../README.md#known-issues). The second column has one Go test that the report names.

| Report | Test |
|---|---|
| [A leader's reads timed out behind a barrier, so optimistic links stopped](barrier-fails-leader-reads.md) | `TestWaitForABarrierFailsNoRead` |
| [Two sequencers forked the registry while one revision waited for finality](fork-before-finality.md) |  |
| [A restored ledger applied a block that was never committed](kj1-uncommitted-block-applied.md) | `TestRestoreAppliesNoUncommittedBlock` |
| [A member that was far behind in applying could become the leader](lagging-member-wins-election.md) | `TestMemberThatLagsInApplyingDoesNotSucceedLeader` |
| [Large blocks on slow links caused repeated elections](large-blocks-cause-elections.md) | `TestSlowLargeFrameCausesNoElection` |
| [A long query held its slot across a Raft round](long-query-slot-spans-a-barrier.md) | `TestLongQueryWaitsForNoBarrierInItsSlot` |
| [A new leader loaded every block that was not final in one event](new-leader-loads-unfinal-blocks.md) | `TestFailoverReadsPendingBlocksInBoundedEvents` |
| [A follower that had missed restarts waited for its witnesses as a leader](paused-follower-misses-peer-restarts.md) | `TestFollowerThatMissedRestartsSucceedsWithoutAWitness` |
| [A poll proved the uncommitted block of a resumed leader](poll-proves-block-of-resumed-leader.md) | `TestPollProvesNoBlockOfAResumedLeader` |
| [A poll proved entries that no majority had written](poll-proves-unwritten-entries.md) | `TestPollProvesNoEntryThatAMajorityHasNotWritten` |
| [A slow follower made a healthy leader hand over](proof-barrier-deposes-healthy-leader.md) | `TestLeaderThatWaitsForABarrierDoesNotHandOver` |
| [Any reader could keep the event loop busy with queries](query-holds-event-loop.md) | `TestLongQueryLeavesTheActorToBlocksAndShortQueries` |
| [The queued appends of a former leader delay the election (open)](queued-appends-delay-election.md) |  |
| [A leader sent a probed follower 1 MiB for every read](repeated-probes-flood-a-follower.md) | `TestReadsDoNotRepeatTheEntriesOfAnUnansweredProbe` |
| [One slow disk in a bare majority prevented every election](slow-fsync-prevents-election.md) | `TestMajorityWithSlowDisksElectsALeader` |
| [A snapshot filled a slow link with duplicates](snapshot-retransmission-collapse.md) | `TestSnapshotOverSlowLinkRepeatsFewChunks` |
| [After a reboot with clocks that were behind, reads denied a confirmed send](stale-read-after-reboot.md) | `TestReadAfterARebootWithClocksThatAreBehindSeesEveryConfirmedSend` |
| [A leader whose state commit stalled kept the leadership](stalled-commit-keeps-leader.md) | `TestLeaderWithStalledStateCommitHandsOver` |
| [A follower with a stalled disk won the election](stalled-follower-wins-election.md) | `TestLeaderWithAnUnwrittenVoteHandsOverEarly` |
| [Two replicas with stalled state commits handed the leadership to each other](stalled-replicas-exchange-leadership.md) | `TestStalledLeaderDoesNotHandOverToAStalledFollower` |
| [A stalled read of a snapshot kept a follower recovering](stalled-snapshot-read-keeps-leader.md) | `TestLeaderWithStalledSnapshotReadHandsOver` |
| [A rollback that no witness saw, and wrong clocks that no witness contradicts](undetectable-faults.md) | `TestKnownIssueVolumeSnapshotsOfEveryLedgerReuseIDs` |
| [One follower with a slow disk delayed its whole ledger](slow-follower-delays-ledger.md) | `TestRaftLogReadsDoNotWaitForASync` |
| [A leader on a congested inbound link stopped its ledger](congested-leader-never-hands-over.md) | `TestLeaderOnACongestedLinkHandsOver` |
| [A rolling restart with one member down left a ledger waiting for its witness](rolling-restart-waits-for-witness.md) | `TestRollingRestartWithAMemberDownNeedsNoWitness` |
| [The balancer's guards kept a leader on a slow or saturated machine](guards-keep-a-slow-leader.md) | `TestLeaderLeavesASlowDiskAfterElections` |
| [A hung leader was replaced late in the first 10 s of a load](hung-leader-early-in-a-load.md) | `TestHungLeaderIsReplacedInHalfASecondEarlyInALoad` |
| [A new leader connected to every replica of every neighbour](new-leader-connects-to-every-neighbouring-replica.md) | `TestNewLeaderConnectsOnlyToItsNeighboursLeadersAndFirstReplicas` |

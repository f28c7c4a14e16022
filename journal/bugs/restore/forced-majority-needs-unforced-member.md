# A forced majority had no leader if a member without the flag had the longest log

**Found by** a model tester (this round's fixes). It is a regression of [the wait for every member that is not lost](forced-snapshots-skip-survivor.md).

**Symptom.** Five replicas crash, and one is lost. Three start with `--force-recovery --lost-replicas`, and wait for the old leader. `health` advises a plain `up` of it.
After that, the ledger had no leader for the 60 s observed. It lost nothing. The earlier code stalled only if the old leader started first.

**Cause.** The forced replicas take the most advanced answer as their floor, so they neither campaign nor vote for each other. The only log at the floor is on a replica whose own poll waits for the lost member.
With four replicas, three forced empty disks and a survivor without the flag stalled in the same way.

| Option | Verdict |
|---|---|
| Undo the wait | Rejected. It reuses the IDs of confirmed messages, and leaves the stall in the other order |
| Take the floor only from forced members | Not built. It drops the blocks that the wait protects |
| Tell the operator to force every member | Not built. A service manager starts a member without the flag |
| **Let that member join the forced majority** | Chosen |

**Fix.** `joinForcedMajority`: after 2 s, a replica joins if a majority answers with the first term of a later history, and its own log is the floor and ahead of theirs.
Only a forced recovery leaves a majority in that term, because an election raises it. The replica's own term is of an earlier history, so it has not voted or acknowledged in the new one.
A member of that majority cannot use the rule, so it admits only a minority. No frame or format changes. The Spin model does not cover forced recovery.

**Tests.** `TestForcedMajorityElectsAnUnforcedMemberWithTheLongestLog` (5 to 7 replicas, both orders) and `TestForcedEmptyDisksContinueFromAnUnforcedSurvivor` fail on all 16 seeds without the fix.
`TestForcedMajorityContinuesFromAnUnforcedSurvivor` and `TestForcedRestoreOfCopiesContinuesFromAnUnforcedSurvivor` cover old disks. The tester's script passes in both orders on real processes.

**Open.** In a restore, forced volume snapshots join in the incarnation's first term, which every replica stores when it truncates its log. That term does not show a forced recovery, so the survivor still needs the flag
(`TestKnownIssueForcedRestoreOfSnapshotsWaitsForAnUnforcedSurvivor`). A restore has always waited for that member. Another term would change every forced restore, and was not tried.
By the code, a member that crashes between its join and the election has the new term, and then needs the flag too.

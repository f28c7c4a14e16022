# A forced recovery on volume snapshots did not wait for the surviving disk

**Found by** reading the [earlier fix](forced-recovery-skips-intact-disk.md), which left this case open.

**Symptom.** Three replicas return to volume snapshots, and the fourth has every block. The manual prescribes `up --force-recovery` for that. On several hosts the snapshots may start first.
They continued after 2 s, and gave the ID of a confirmed message to another one.

**Cause.** A forced replica waited for silent members only if too few disks were originals, or in a restore. A volume snapshot looks like an original.

**A wrong guess:** that no fix exists. Snapshots from a power cut read the same bytes and hear the same silence as originals whose fourth member is gone, and the latter must serve.
That shows only that the two runs need different arguments. The operator knows which run it is, and `--lost-replicas` already says so.

| Option | Verdict |
|---|---|
| Wait longer than 2 s | Not built. Any limit loses the blocks of a host that starts later |
| Let `up` compare the logs of the stopped replicas | Not built. It sees only its own directory, and the case arises on several hosts |
| Let `up` name every replica whose directory is missing | Not built. That may be an unmounted volume with the only copy |
| **Wait for every member that `--lost-replicas` does not name** | Chosen. It removes a special case: empty disks, copies, snapshots and originals now have one rule |

`up --force-recovery` names that flag if its replicas are still waiting when it returns.

**Tests.** `TestForcedVolumeSnapshotsWaitForASurvivor`, and `TestForcedVolumeSnapshotsContinueFromASurvivorThatStartsLast` on real processes.
Eight tests that force a recovery without a member now name it, with the same assertions.

**Cost.** A forced recovery of originals without a member needs `--lost-replicas`, which 54749450 did not. Without it the replicas wait, and lose nothing.
A replica of 54749450 keeps the old rule, so the new one holds once the forced replicas are upgraded.
The wait also exposed [a stall behind a member without the flag](forced-majority-needs-unforced-member.md).

**Second reading of the nine changed tests,** by a model that did not write them. No assertion, timeout or seed is weaker.

| Tests | Verdict |
|---|---|
| `TestRunningMemberOfAbandonedHistoryIsSetAside`, `TestKnownIssueDiscardedDataStaysAfterAForcedRecovery`, `TestOneOfTwoHistoriesWithTheSameTermsIsSetAside`, `TestForcedRecoveryThatLosesBlocksStops`, `TestAbandonedSurvivorDoesNotEndTheWaitOfALaterLeader` | As strict. Each names exactly the members that were silent, so it reaches the same state, and checks what follows the forced recovery |
| `TestSilentMemberMayHaveTheOnlyCopyOfAFinalBlock` | As strict. Its unforced half now also shows that the names alone skip no member |
| `TestMissingMemberNeedsForcedRecovery`, `TestForcedRecoveryWithoutOneMember` | As strict for the new contract. They no longer show that the flag alone skips a member, which is the intended break. The first has an unforced member only with an equal log, so it missed the stall |
| `TestForcedVolumeSnapshotsWaitForASurvivor` | Stricter: it forbids any leader during the wait, and checks the next ID with a forced and an unforced survivor. Four snapshots in place of three dropped the case of two silent members. `TestForcedMajorityContinuesFromAnUnforcedSurvivor` has it again, with one of them lost |

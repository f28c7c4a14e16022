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

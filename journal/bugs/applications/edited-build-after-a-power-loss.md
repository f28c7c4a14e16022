# After a power loss, a replay by an edited build changed a confirmed result

**Found by** reading what [the check of a replay](../../decisions/divergent-replicas.md#a-replay-that-changes-a-result) left of K7. On real processes, four replicas lost `run/NAME.result`
and started with a handler that was edited without a new version. They agreed with each other, and the confirmed sum 1 became 2.

**Cause.** The last digest is in a mapped file that is not synced. A replica could not tell an outdated file from a complete one, nor which build had applied the blocks.

| Option | Result |
|---|---|
| Sync the digest before each answer | A third write in series. Not built |
| Sync it each second, or with the next log write | The last answers before the failure stay unchecked. Not built |
| Compare with the witnesses | They hold only what left the ledger. The result of a call never does |
| Keep a copy of each executable, and let it compute the digests for its successor | It would never refuse a harmless upgrade. But a replica would run a binary from its data volume, perhaps the faulty one that the upgrade replaces, and keep 58 MB per build. Not built |
| Exit at the first unchecked block | The replica has voted by then, so it can give another unchecked replica the fence that would count as a running majority. Rejected on paper |
| **Record the build once, and refuse to join Raft if nothing can check the replay** | Chosen |

**Fix.** A replica syncs its executable's SHA-256 to `run/NAME.build` before it joins, and deletes that file at a clean exit, after a sync of the result file. Once it is current, it puts a hash of the boot ID into the
result file. A file without this boot's hash may be outdated. The replica then exits if all of these hold:

- The earlier build had an application that is not built in. The rules version and its fixtures already guard the others.
- This executable is another one.
- The log has entries after the stored state.
- It joins by a poll in which no majority is current. A fence, or such a majority, comes from members that passed this check, and the comparison of digests then stops a wrong replay.

In that state the disks are the same whether the new build is harmless or not, so a rule that does not run the earlier build must refuse both or accept both.

**Cost.** Nothing per block. A binary with its own applications hashes itself at each start (`sha256sum` takes 0.18 s for 58 MB), and syncs three times at its start and once at its exit.
If a power loss stops half of such a ledger and the binary has changed too, the ledger waits for one start of each replica with its earlier build, or for the deletion of the files.
An upgrade works as before after a crash of the processes, a clean stop, or a power loss beside a running majority.

**Tests.** `TestEditedBuildChangesNoResultAfterAPowerLoss` was the expected failure. `TestUpgradeWorksAfterACrash` and `TestOnlyAnUncheckedReplayByAnotherBuildIsRefused` have the cases that must not be refused.
The power loss is imitated, by a missing result file or an older one with another boot's hash. No machine was rebooted.

**Leads, only read.** The removal of `run/NAME.build` is not synced, so a power loss just after a clean stop could cause a needless refusal. The executable is opened by its path, so one that is replaced during the start would be recorded instead of the running one.

# A resumed replacement set a ledger's last log aside

**Found by** a model tester (the operator's tools).

**Symptom.** Three of four replicas lost their disks during the replacement of the fourth. After `registry resume --sequencer`, that one was empty too, and `health` asked for a backup.

**Cause.** A proposal whose recipient is down [cannot be discarded](../operations/resumed-replace-skips-quorum-check.md), so it was committed without the quorum check.

**Fix.** The command now checks in that case too. If the check fails and the replacement may still be committed, it first records the new generation for the local replica's disk.
The replica then gets its new keys and ports, and keeps its data, as in a restart.

**Rejected by argument.** A check before the command's restart of the replica: a replica empties its disk itself, at any start with the revision. A refusal of the commit would block every change, including the restore.

**Limits.** By reading: the command cannot write that record on another host, where the operator starts the replacement from a bundle. Disks can also fail after the last check has passed.
In both cases the data [stays in `.discarded`](../../../docs/internals/storage.md#data-that-is-set-aside), which the remedy of `health` names before a restore (`TestRestoreRemedyNamesDataThatIsSetAside`).

**Tests.** `TestReplacementWithoutAQuorumKeepsTheLastLog`, `TestUndecidedAbandonedReplacementKeepsItsDisk`.

**Cost.** One probe of the ledger's replicas. To empty such a disk, repeat the replacement.

# A restore in a container started a sibling on the wrong volume

**Found by** a model tester (restore). Two replicas of a ledger shared a bundle. Step 3 in the volume of one installed the backup for both and started both.
The group then elected a leader without the surviving disk, which was set aside.

**Cause.** A process counted as local if the directory had its keys, and a volume links all keys of its bundle.
For the same reason, a container that was given another replica's volume started there on an empty disk.

**Fix.** A volume belongs to the process whose lock file it has. `run --data-dir` creates that file durably, and refuses a volume that has only another process's.
`Residency.CheckProcess` refuses the others, which covers `up`, `ps`, `restart` and the restore. A new record of the owner was rejected, because the volumes of 54749450 lack it, and have the lock file.

**Test.** `TestVolumeBelongsToOneProcess`.

**Cost.** Two processes cannot start on one new volume. Those that have already run on one continue.

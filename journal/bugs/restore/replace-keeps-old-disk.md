# `replica replace` emptied a disk too early, or not at all

**Found by** a model tester (several hosts), on ea271bc. The design review found the early deletion.

**Symptom.** A replica that moved back to an earlier host started on the disk that it had left there, which held blocks from before a restore. On one
machine the command deleted the disk before the revision was even proposed.

**Cause.** The command deleted `data/NAME` itself, and only in the operator's directory.

**Fix.** The replica does it. `run/NAME.generation` records the generation under which the disk was last used. If a committed revision has replaced
the replica since, its start sets the data aside until it is current again. The command touches no data.

The number is outside the data directory: inside, it would reject every backup from before a replacement. A missing record keeps the disk, because
ea271bc wrote none. A disk that only ea271bc has used on a host is therefore an old disk like any other, which the recovery rule handles.

**Tests.** `TestReplicaMovesAwayAndBack`, `TestInterruptedReplacementResumes`.

**Cost.** A replacement on the same disk needs room for two copies until it is current.

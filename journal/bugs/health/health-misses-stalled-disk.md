# `health` passed a ledger whose disks had stalled

**Found by** a model tester (public bug reports), on ea271bc.

**Symptom.** With every fsync blocked, the ledger saved nothing, `health --strict` exited 0, and the lag metric was 0.

**Cause.** The lag covered only the blocks that Raft had delivered, and Raft delivers none that is uncommitted or not on the local disk.

**Fix.** The reported lag includes the age of the log write in progress, and a leader's oldest uncommitted block. The process report has the age of the oldest disk job;
over 10 s it is `disk_stalled`. A ledger is `stuck` if that leaves no majority, or if its leader is over 3 s late.

**Tests.** `TestStalledLogWritesShowInTheStatus`, and two cases of `TestDiagnose`.

**Cost.** None. Elections and admission keep their own measure of the lag.

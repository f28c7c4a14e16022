# Open: a power loss during a directory's first opening can leave a log that is reported as corrupt

`TestPowerLossBeforeEveryWrite` failed once in CI's race stage: `00000001.generation/log: a segment is missing`. Without `-race`, on 32 busy cores, it failed in 2 of 388 runs. The log's code is unchanged since ae6fc3b1, where the rate was not measured.

In the one failure that I inspected, the simulated power loss came before the first step, so the directory had no entry and no state yet. Its manifest led to generation 1, whose two segments were both empty.
`switchGeneration` stores the manifest only after `wal.Create` has synced the first segment, so that image should not exist. The second segment is created in the background at the same time, which is probably why the test is not deterministic.

**The cause is not established.** It may be the product's order of writes, or the in-memory file system's copy. If it is the product's, the same code also runs for a snapshot and a reset.
Nothing is fixed, and the test is unchanged. The next step is to print the operations before the failing copy. To reproduce it, run 32 processes of `go test -tags long ./internal/storage/datadir -run '^TestPowerLossBeforeEveryWrite$' -count 100` for a minute.

# A consumer's cursor was durable before its output

**Found by** model testers (clients). `inbox --group >> FILE` lost 100 of 100 entries in a power loss, after the inbox had released them. On a socket pair, as Node's `spawn` makes, it committed lines that nobody read.
`outcomes --cursor-file` did both, and also passed lines in a pipe's buffer. Two workers on one pipe garbled 69 of 300 lines, and committed them.

**Cause.** Only `inbox --group` confirmed its output, and only for a pipe.

**Fix.** Both commands write through `cursorOutput`:

| Output | Rule | Other options |
|---|---|---|
| File | One sync per page, through the new `ConsumeOptions.Sync` | A sync per entry needs no option, and bounds a worker at the disk's syncs per second. A sync before each commit would put the lease's renewal behind the disk |
| File with a partial last line | It is ended first. After a power loss or a full disk, the repeated line would otherwise be glued to it, and committed | |
| Pipe, socket | Wait until it is read. The last line of a page is written only when the others are read, so a reader with a buffer has processed those | One line at a time, as for a group, costs two context switches per outcome |
| Socket | `SIOCOUTQ` is also 0 after the reader has closed, so the socket's error is checked after it | |
| Several workers | A POSIX lock around each write. `flock` would not do, because the workers share one open file | |

**What no rule can give.** The line that a reader has just read is committed although it may not be processed (K19): a pipe carries no acknowledgement, and waiting for the next read never ends for the last line.
The manual names `--peek` with `--commit` for that.

**Tests.** `TestCursorIsNeverAheadOfItsOutput` (7 of its 8 cases failed without the fix; the eighth is the pipe of a group), `TestWorkersOnOnePipeWriteWholeLines` (3 of 3 failed without the lock) and `TestConsumeCommitsOnlyAfterSync`.
The first version of the second passed without the lock, because one worker's two leases counted as two workers. The testers' scripts pass in all four variants.

**Cost.** One fsync per page into a file, and two `fcntl` calls per write to a pipe or socket.

## What a tester of this fix found

A model tester (answers) broke three claims, all with workers that share an output.

| Case | Fix |
|---|---|
| A worker was killed inside a write, which a pipe of one page made likely from 3 KB on. The next one appended its line to the fragment, and committed it | A pipe grows to fit the write, so that it is not cut short. A lock of the open file marks a write in progress. It outlives the worker, and the next one ends the fragment |
| Four workers had four unread lines in a pipe, and a reader that failed lost three | A worker writes only into an empty stream |
| On a socket, one worker's blocked write consumed the error that the other relied on | The same |

Holding the lock until the line is read, as the tester suggested, would let a paused worker stop the others. A file is now checked for a partial line before every write, since another worker can leave one on a full disk.
`TestWorkerThatIsKilledDuringAWriteGarblesNoOtherLine` and `TestSharedOutputHoldsOneUnreadLine` failed without this. It costs about six more system calls per line.

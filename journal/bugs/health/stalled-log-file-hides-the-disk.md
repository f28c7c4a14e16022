# A stalled log file hid the stalled disk

**Found by** an earlier review, which listed it among the [remaining weaknesses](../../reviews/remaining-weaknesses.md).

**Symptom.** strace delayed each write and sync of a leader's data files and log file by 22 s. After 14 s `health` said `unresponsive`, and advised SIGCONT or a restart.

**Cause.** The event loop wrote its log lines to the file itself. The first line after the stall blocked the loop, and with it the report.

| Option | Result |
|---|---|
| The queue of `--log-stdout` | Argued. A crash would lose the last lines, and its timeout of 1 s at the end could lose the line from which `health` reads why a process has ended |
| **That queue, with a wait of up to 250 ms for each line, and none while the file stalls** | Chosen. The same run gave `disk_stalled`, and the replica recovered afterwards. One run each |

**Test.** `TestStalledLogFileDelaysOneLineAndLosesNone`. It covers the queue; only the run with strace covers a real file.

**Cost.** A switch of goroutines and a timer per log line. A stall drops the lines beyond 4,096, and a crash during it loses the queued ones.

**Regression.** A model tester (recent fixes) logged 4,400 lines during a stall and stopped the process. The full queue dropped the exit line, so `health` reported a crash.
The file's queue now keeps the newest line that did not fit, and `Close` writes it (`TestFullLogFileQueueKeepsTheLastLine`). Dropping the oldest lines was rejected by reading: they show how the stall began.

# Reports and remedies that named another cause

**Found by** model testers (the limits, the operator's tools and the clients), and in the journal's own lists.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| "cut off … repair the network" of processes that only lacked CPU | A starved process can answer a probe and miss a ping | If an end waited for a core longer than it ran, the finding says so and advises CPU first | `TestLostPingsOfAProcessThatWaitsForACoreAdviseCPUFirst` |
| "0 ms late" of a queue for which sends are refused | A limit outlasts its delay | "was congested" | `TestLimitedQueueWithoutADelayIsNotCalledLate` |
| `ledger set` at the limit of ordered channels, which it cannot raise | A replica reports only the code `backlog_full` | The remedy names that limit and `channel delete` | `TestFullBacklogRemedyNamesTheLimitOfChannels` |
| "must send again" of governance's channels after `resume` | A closed channel stays until it is deleted, and no ledger knows of a resend on another | An application's channel gets no advice to resend, and the summary claims none | `TestClosedChannelOfAnApplicationAdvisesNoResend` |
| No finding for an expired certificate of `operator-tool` | It is no process of the registry | `health` reads it from the directory | `TestCertificateOfTheOperatorToolIsChecked` |
| In a container, `metrics processes` called its siblings stopped | It looked for their locks on its own volume | It lists only the volume's process | `TestProcessMetricsOfAVolumeOmitOtherContainers` |
| `ledger retire --cancel-pending` failed with a short `--drain-timeout` | That also bounded the wait for the cancellations | Without `--force`, that wait is at least a minute | `TestShortDrainTimeoutStillWaitsForTheCancellations` |

The cause `partition` stays for starved processes. Dropping the finding would hide a real cut on a busy machine, where a report cannot tell the two apart.

**Refuted.** An archive that has lost its last segment reports a defect, because the synced index is beyond its records (`TestLostLastSegmentIsADefect`).
`health` need not name a replica of ea271bc that blocks a recovery: that release cannot run beside this one.
With a replica's disk at 64 KiB/s and its log output on a full pipe, `health` named the disk in 2 of 2 runs. So did 54749450, so that set-up is not the one that hid it there. [A stalled log file](stalled-log-file-hides-the-disk.md) was.

**Open, without an attempt.** Each has an expected-failure test: a dry run of a restore skips no witness; `messages --failed --sender` lists the messages of every caller;
a complete archive can be unverified after a restore below rules version 4; an index of ea271bc can hide a repaired record; and the TypeScript SDK refuses a batch with two
messages of one ordered channel below rules version 4. Splitting that batch would not help one with an idempotency key, which names one transaction. And after an unknown fate
in a middle part, the SDK's recovery would let the channel's next batch pass the parts that were never sent.

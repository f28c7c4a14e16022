# Known bugs of 54749450 that had no test

Each was checked again under rules version 5. The tests' names follow `TestKnownIssue`. None of the open ones had an attempt at a fix, for the reason in the last column.

| Bug | State | Test | What a fix needs |
|---|---|---|---|
| At 30,000 messages/s, 16 × 2 cores collapsed, and 64 × 1 had a p99 of 3.6 to 7.9 s | Gone in [three runs each](../measurements/small-machines-slow-one.md): 575 to 691 ms, and 248 to 306 ms | None: it needs those machines | |
| 163 ledgers had a p99 of 2.3 s | Not run again | None: it needs 160 machines | A measurement |
| A restart of most replicas during `finish-restore` costs another restore | Occurs. The second restore works | `RestartDuringFinishRestoreNeedsAnotherRestore` | A new incarnation: the restart [looks like a rollback](../decisions/restore-permit.md#a-spent-permit-is-bound-to-processes) |
| One lost disk and a flipped byte on each other stop a ledger | Occurs | `DamagedDisksAreNotMerged` | A protocol that repairs single records |
| A query that only computes holds the event loop | Occurs | `QueryThatOnlyComputesHoldsTheEventLoop` | Handlers on another goroutine, with a snapshot of the state |
| Discarded data stays after a restore or a forced recovery | Occurs | `DiscardedDataStaysAfterAForcedRecovery` | A proof that it has no lost block |
| An idle ledger keeps its obsolete log and spare segments | Occurs. The test covers the log | `IdleLedgerKeepsItsObsoleteLog` | A timer, which changes the schedule of every simulator seed |
| Each start reads all revisions | Occurs | `StartReadsEveryRevision` | A signed snapshot of the registry |
| Each operator handover stays in every proof | Occurs | `ProofHasEveryOperatorHandover` | A proof format that starts from a later revision than the manifest |
| A rare filter scans all messages | Occurs. The test covers unsettled ones | `RareFilterScansEveryMessage` | An index, which costs a write per message |

# A stopped channel saved its failed message before a missing earlier one

**Found by** a model tester (the SDKs). In part a regression of 9073c25.

**Symptom.** Message 2 was lost in a restore or had an undecidable fate, and 3 had failed. The sender sent 2 and 3 through its running Go producer, and the destination executed 1, 3, 2.

**Cause.** A stop accepted only the first failed payload, and queued each payload that it refused behind it. `ReconcileRestore` did not end a stop from the outage before the restore.

**Fix.** `ReconcileRestore` ends every earlier stop of its ledger. A stop for `rolled_back` or a gap no longer ends with a repeat once it has refused a payload. It then takes `Flush`, which the error names.

**Rejected by argument.** Accepting 2 without `Flush`: the calls "3 fails, X, 3" are the same whether X is the lost 2 or the later 4, so each guess reverses one case.
For a gap alone the client could keep the hashes, but that adds a second rule for a case that takes a restore or an outage of a day.

**Tests.** `TestReconciliationEndsAStopFromBeforeTheRestore`, `TestStoppedChannelDoesNotSaveAFailedMessageBeforeAMissingOne`, and the control `TestImmediateRepeatResumesAChannelAfterARestore`.

**Cost.** A producer that runs through an operator's reconciliation and never calls `Flush` can stay stopped.

**Limits.** Such a producer, if only the outage stopped it, does not learn of the restore, and still accepts the repeat first. The restore procedure stops the client for that reason.

# A test edits the registry of a running client

**Found by** the race stage of `.ci/run`, once, on c04d495a. It is a bug of a test, and not of the SDK.

**Failure.** `TestRepeatedReconciliationKeepsALaterStopAfterAFailedRefresh` set `Incarnation` in the ledger record that `Client.Registry` had returned. The producer's
goroutine reads that field at every heartbeat (`recordHeartbeat`). The SDK never edits a registry: it swaps an atomic pointer.

**The kind.** Eight tests of `client` edited a ledger record in place. Six do so before the client's first request, when it has no goroutine. The other two did so
later: this one and `TestKeyedRepeatIgnoresALoweredPayloadLimit`.

**Fix.** Both call `ReviseLedger` (`export_test.go`), which builds an edited copy and swaps the pointer. Their assertions are unchanged. Moving the edit before the
producer's start was not enough, because the reconciliation has a producer of its own.

**Numbers.** With the race detector on busy cores, the old test failed 2 of 1,150 runs and the new one 0 of 1,150. That difference is not significant: the evidence is the detector's report, which names the removed write.

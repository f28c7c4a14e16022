# One replica's slow clock failed the writes of correct clients

**Found by** a model tester (clients), on ca91ae8. A regression of ac811a1.

**Symptom.** After a group restarted with one clock 2 h behind, writes failed with `transaction_expired` for one finality delay.

**Cause.** `time_ms` reported the finality clock, which starts at the lowest sampled clock and lags a forward step. Admission uses the next block's time.

**Fix.** `time_ms` is `Status.MinBlockTime`, the lower bound of the next block's time. A Go producer takes a sample from every heartbeat.

**Test.** `TestOneSlowClockDoesNotLowerTheKeyTime`.

**Limits.** By reading, a Go producer's first transaction still expires, without an effect, if the ledger steps forward by over an hour between the last heartbeat and its block.

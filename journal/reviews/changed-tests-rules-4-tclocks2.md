# Review of two changed clock tests

A model's review of the tests that changed when a ledger that is behind began to refuse every transaction.

| Test | Change | Verdict |
|---|---|---|
| `TestSourceThatIsBehindRefusesSendsUntilItsClocksAreAccepted` | An inbound message must execute after `accept-clock`, not before. The refusal is checked every millisecond after a leader change, not once | Stricter for sends. It no longer checks that the ledger executes while it is behind, which the design gave up. The loop checks nothing if no leader is elected within its 2 s; the test then fails at the next step, which needs the leader |
| `TestRebootWaitsOnlyForATimeServiceThatRanBefore` | The outage lasts 1 s, `up` waits 12 s instead of 8 s, and the remedy must appear twice | Stricter. An outage under `maxClockStep` needs no measurement, so the earlier set-up could miss its case. The longer timeout only lengthens the time in which the ledger must not serve |

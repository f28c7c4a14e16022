# Tests that changed after 4201d2d8, and their second readers

Five model testers, who wrote none of the changes, read each changed test. Expected failures that became plain tests were as strict or stricter, and are not listed.

| Change | Verdict |
|---|---|
| The audit's `compareVerdict` accepts `cancelled` beside another failure, after a resolution | The old rule was wrong. The first version was looser than needed, and was narrowed |
| `TestStalledPeerBoundsTheQueueAndBlocksNoOtherPeer` raises one socket's timeout | The same assertions |
| The simulator's tolerance for windows below rules version 5 | **Weaker:** 253 ms plus the drift instead of 3 ms, after a clock's change. The product is weaker there too, [as in 54749450](../bugs/clocks/small-steps-restart-open-windows.md) |
| The simulated operator skips no witness with fast clocks | The old one ignored the printed remedy. That case is no longer simulated |
| The checker follows a leader that outlives a rollback | More lenient for as long as that leader keeps its term, and justified. Nothing checks that it commits nothing |
| The checker omits a checkpoint that was refused with `inactive_profile` | The old check was wrong. The new one is **slightly weaker**, because it trusts the product's refusal |
| The checker gives the audit an allowed second decision | Sound |
| `TestColdQueuesAreNotCopied` and `TestLongLivedQueuesAreNotCopiedAndLeaveLittleGarbage` use records 256 times as large | **Weaker:** small commits are now copied because of their padding, and no longer covered |
| Three size checks of `datadir` count chunks without their padding | As strict |
| The dismissal tests deliver a lost batch without its certificate | Justified. A case with the current relayer was added, and so were expected failures for batches without a certificate |
| Two former expected failures of idempotency keys set the flag `keeps_keys_unused` | A changed set-up. Both SDKs set it, and an unchanged test covers transactions without it |
| `offerRate` in the limiter's model sends transactions of 10 messages | The same assertions, but larger transactions are no longer covered there. With 30, the slow link reached only 82% of its capacity |
| `test/promises` and the simulator verify with `AllowsUnbound` | As strict as before, so they never exercise the new refusal |

Two changes had no second reader: the simulated reboot in `test/e2e/ledger` keeps the new flag of `TIME`, and `TestReplacementOfTheLastDiskOfARetiredLedgerNeedsForce` replaces a test that required the opposite.

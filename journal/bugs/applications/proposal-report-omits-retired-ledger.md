# A proposal's report omitted a ledger from the start of its retirement

**Found by** the simulator, in the first run with a retirement: 10 of 15 seeds failed `governance_invariant`, for example seed 1.

**How it showed.** A ledger had executed a proposal's actions. Once it was draining or retired, the query `proposal` lacked it in `fan_out` and in `complete`, also while actions were pending.

**Cause.** The report took its ledgers from `Ledgers()`, which omits such a ledger.

**Fix.** The query adds every other stored progress of the proposal. `resume` still uses `Ledgers()`, so no block changes.

**Test.** `TestReportKeepsTheProgressOfARetiredLedger`. 400 seeds with the remainder 1 then passed, 387 of them with a retirement.

**Cost.** The query scans the proposal's progress records once more.

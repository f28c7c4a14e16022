# Workers got no entry if a call took longer than their lease

**Found by** a model tester (clients).

**Symptom.** With `block_interval_ms: 5000` and `--worker-timeout 2s`, two workers printed 0 of 30 entries in 90 s, and no error.

**Cause.** A lease counts from the start of its call, and allowed only for the finality delay. It had passed when the answer arrived, so the worker joined again forever.

**Options.** Adding the block interval to every lease would delay each takeover by 560 ms at the defaults, and would not help on a ledger that is slow for another reason.

**Fix.** In both SDKs, a lease is at least half the worker timeout plus two calls. A call counts as the finality delay plus four block intervals, or as the faster of the last two calls if that is more.
So one failover changes nothing. A worker joins again once half its lease would suffice.

**Tests.** `TestLeaseOutlastsTheCallsThatRenewIt`, `slow-lease.test.ts`.

**Cost.** On such a ledger a dead worker is replaced later. At the default interval, only a worker timeout below 1.12 s gets a longer lease, by up to 60 ms.

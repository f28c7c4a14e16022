# Many concurrent TypeScript sends all failed

**Found by** a model tester, on ea271bc.

**Symptom.** On a healthy ledger, all of 30,000 concurrent small sends ended with an unknown fate, and so did 933 of 1,000 with 250 KB each.

**Cause.** Every send started at once. Requests timed out in the connection's queue, which dropped the connection for all, and refused uploads took its window from the admitted ones.

**Fix.** At most 768 writes with 8 MiB, and 192 reads, are in flight to one ledger. The others wait in order, and fail unsent if the ledger is down. The same loads now succeed in 19 and 15 s, in one run each.

**Tests.** `limiter.test.ts`, and "sends far beyond a replica's limits" in `limits.ts`.

**Cost.** One client object saves at most 768 transactions or 8 MiB per finality delay. `sendBatch` has 4,096 messages in one.

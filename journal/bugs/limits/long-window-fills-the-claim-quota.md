# A long window fills the proposers' quotas of claims

**Found by** a model tester (core), from the code. **Open.**

**Cause.** A proposer may have 2^20 undelivered claims on a link, and a window may last 7 days. Every block with a batch needs one claim. At 70 ms per block, the primary's quota is full after 20.4 hours.
The standby then takes over, and its quota is full after 40.8 hours.

**Symptom.** Shown on real processes of a patched build, with a quota of 64, 8 checkpoints per transaction, a window of 20 s, and 30 messages per second for 40 s (one run). Both proposers logged `backlog_full`.
Later batches waited until deliveries freed the quotas, so the link moved in bursts. All 1,211 messages executed, up to 24.6 s late. The delay grows while the load lasts, so messages can expire.
`health` showed the link as `ok` and avoided, "a reports it as stalled", without the cause.

| Option | Result |
|---|---|
| A quota that grows with the window | Argued. It changes a rule, and the state that a stolen proposer key can fill: 8.6 million claims for 7 days |
| Fewer batches on a link with a long window | Argued. It changes a rule of the sender |
| Refuse long windows | Argued. A link with few batches works with them |

**Test.** `TestKnownIssueBusyLinkFillsTheClaimQuotaWithinALongWindow`, with the real quota.

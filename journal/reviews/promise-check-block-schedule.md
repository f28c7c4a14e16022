# The check of the promises after the block schedule

This is a model's check. The model had written none of the changes under test, and changed no product code.

**Problem.** Since [the last check](promise-check-rules-4.md), ledgers put several blocks into one log entry, link their checkpoints, resend by link
reports, replace a hung leader sooner, batch keyed sends and log outcomes. `test/promises` used neither keyed batches nor the outcome log.

**Commits.** 1c54d29f, cfcfc027, 84c6fe6c, b70bf78b and finally 4a8890fc, as unchanged processes on one 32-core machine whose load average was up to 400. Upgrades started from 635ed7f.

## Method

The promises are those of [docs/reference/promises.md](../../docs/reference/promises.md), which includes the brief's five. The checker gained:

- **Keyed batches** of 32 messages, on their own channel if they are ordered. One client sends a random prefix, as if it then crashed. A second client sends the whole batch
  while that prefix may be in flight, through a producer or 32 concurrent calls. Later the first repeats the batch, and one key is looked up and sent with another payload.
  These producers have the default options, so no message may execute behind an unsaved one.
- **The outcome log.** A reader per source resumes from its cursor every 3 s, with a random one of the three clients, and reads the whole log again after the drain.
  Each saved message needs exactly one outcome, with the verdict of its inbox entry or status.

To see the new rules fail, I patched a build: it forgot one key in 64, and skipped, repeated or changed one outcome per stream. In 8 s the checker reported
`executed_twice` 81 times, `repeat_differs` 77, `conflict_accepted` 4, `key_lookup_differs` 2, `outcome_skipped` 29, `outcome_repeated` 30, `outcome_mismatch` 30 and `outcome_log_changed` 6.
The stricter `gap_skipped` came later, and has failed only on a mutated record.

The network had 9 ledgers with two hubs, 12 links of all three protocols, 51 processes, finality delays of 250 to 2,000 ms and a 3 s window (once 10 s).
A run sent 1,500 to 2,700 messages/s for 70 to 150 s, and ended with `hopgate audit`. The last row had 2 ledgers, 4,000 messages/s and no audit.

| Scenario | Runs | Of these on 4a8890fc | Sent |
|---|---|---|---|
| `chaos random`, seeds 1 to 7: 466 kills, pauses, partitions, wipes, rollbacks, corruptions, halts, storms and clock shifts | 7 | 2 | 968,167 |
| The busiest hub killed for 30 s, and once paused | 4 | 1 | 470,721 |
| A leader killed, paused or cut off every 2 s | 2 | 0 | 259,435 |
| Three replicas of every ledger wiped in turn; in two runs after disks of 100 to 150 kB/s on both hubs and a core ledger | 3 | 0 | 388,704 |
| All processes killed, paused, stopped and restarted | 1 | 0 | 129,445 |
| 1,200 keyed messages/s under rate limits, a payload limit, paused ledgers and random faults | 4 | 0 | 517,267 |
| An upgrade one process at a time, and then `activate-rules`, with optimistic traffic and the SDKs of both releases | 9 | 2 | 1,788,803 |
| Groups of both releases whose wiped replicas need a snapshot: 5 from the old release to the new, and 4 the other way | 1 | 0 | 443,324 |

The activation ran under load in 8 of the 9 upgrades. It refuses while a hub is down, so two of those runs, one on 4a8890fc, killed the other hub when the sequencer had saved
the revision. That hub stayed down for 20 s without confirming it. One upgrade also paused every leader and wiped replicas of both releases while the groups were mixed.

## Results

No promise was broken. The 31 runs had 4,965,866 sends, 4,908,989 executions, 1,581,818 keyed calls, 18,686 key lookups and 386,762 verified proofs.
All 30 audits were clean. The five runs on 4a8890fc, with 738,764 sends, were all `clean`. Five earlier runs had the verdict `violated`:

| Rule | Cause | What I changed |
|---|---|---|
| `proof_invalid`, 2 runs | The verifier of 635ed7f refuses linked proofs after the activation, as the changelog says | My copy of that checker ignores this one error once the activation has begun. It verified every earlier proof |
| `inbox_changed`, in the first of those | Two checkers ran at once, and one committed entries that the other had read | An entry of a third sender now comes first, so neither commits |
| `saved_out_of_order`, 3 runs | Under a rate limit, other channels may pass a delayed ordered message. The [API](../../docs/reference/api.md#producers) says so, and the rule did not allow it | If a record has `rate_limited` refusals, the rule compares sequences per channel. One run with that rule was clean |

Two observations break no promise:

- In three runs, keyed calls of `Send` failed after 20 s with `unavailable` or an unknown fate on ledgers without a fault, up to 1,720 in one run. For two of them I noted
  a load average of 280. My first guess was the rate limit, but neither that, nor pauses of the ledger, its leader or the checker repeated it. Confining either the checker or the
  replicas to a share of one core did. So a lack of CPU is a sufficient cause. I did not show that it was the only one, nor compare 635ed7f.
- During one activation, a producer of the new SDK with `ContinueAfterRefusal` got `paused` for 3 ordered messages behind a refused one. By the code, it sets that flag only once it
  knows of rules version 4. The SDK of 635ed7f gets such refusals from then on, as the changelog says.

## Not covered

Consumer groups, restores, callbacks, generated keys, a pruned outcome log, the TypeScript SDK, power loss, the 10-minute window and 30,000 messages/s.
The checker judges answers and not their latency, so it says nothing about the times of failover.

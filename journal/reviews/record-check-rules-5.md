# Records of clients' requests after the fixes of rules version 5

**At the peak** (f3bc2d58, one run). `test/promises` ran on the 60-ledger preset at 30,000 messages/s for 60 s, with a challenge window of 15 s, under `chaos random --seed 1` (22 faults). Its verdict was `clean` for 1,814,121 sends.

**By a model tester (records)** that wrote none of the code, with its own recorder and checker on real processes. The checker detected 17 of 17 deliberate corruptions of each of three records.

| Commit | Sends | Faults | Result |
|---|---|---|---|
| 7f3a6a7f | 43,825 | 104 kills, pauses, partitions, slow links and restarts; 18 operator commands | No violation |
| 7f3a6a7f | 26,956 | 126 rolling restarts, with a rate limit | No violation |
| 7f3a6a7f | 20,190 | 61, of which 24 wiped or old disks | No violation |
| 7f3a6a7f | 11,048 | 5 restores, with a rate limit | Report 1 |
| 7f3a6a7f | 19,866 | 58; 40 changes of rate limits and pauses | No violation |
| f3bc2d58 | 19,235 | 38, and 5 restores | No violation |
| f3bc2d58 | 26,900 | 63 | Report 2 |

1. An ID that was never saved read as `pending` with `outcome_unknown`. It lies in a range that a restore may have lost, and both ends were restored, which the manual allows.
2. Three paused agents ended with SIGHUP in the second in which the tester's shell ended. No rule on data failed, and it did not recur.

A first run was discarded: the recorder read hop profiles from the partial `Registry` of a report instead of its `DecisionRegistry`, and panicked. In a run with restores, the checker judges only a subset of its rules, which omits the order.

**The last fixes.** Keyed sends on rate-limited sources (18,607 keys), 16 restores on several hosts, and 14 consecutive restarts on an optimistic link showed no bug.

**Not tested.** Mixed releases, the TypeScript SDK, power loss, a rollback that only a witness's claim can detect, and a client near its share of producers on a rate-limited source.

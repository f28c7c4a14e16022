# Checks after the last fixes

The Go programs of 756acdc2 are the final ones. Later commits changed the TypeScript SDK's watchdog, tests and documents.

## Records of clients' requests

A model tester (records) that wrote none of the code ran 30 networks under load: 298,065 sends and 598 faults, among them 47 restores, 30 forced recoveries and 37 kills of every process.
Twelve runs were of 756acdc2, and the others of the same programs before a change of documents. Its checker detected 17 of 17 deliberate corruptions, and 9 of 9 in a record with restores.

**No message executed twice or out of order, no outcome changed, and none was lost beyond the documented losses of a restore.** It found [one false report of `audit`](../bugs/restore/audit-reports-shortened-window.md).
The tester allowed `channel_closed` and `rolled_back` for channels and keys that a restore affects, and traced one failed run to a partition that its harness had left.
After a restore it did not judge linearizability, the continuity of logs or lending balances. It did not cover several hosts, mixed releases or the TypeScript SDK.

Another model tester (core) ran 11 records on e2c397d6, with about 420,000 outcomes and no violation. Two had the real 10-minute window, and six had freezes and false claims.

**At the peak** (756acdc2, one run), `test/promises` ran on the 60-ledger preset at 30,000 messages/s for 60 s, with a window of 15 s, under `chaos random --seed 1`. Its verdict was `clean` for 1,814,121 sends.

[Power losses of all machines](../measurements/power-loss-of-all-machines.md) have their own entry.

## Other checks

| Check | Commit | Result |
|---|---|---|
| Simulator seeds 1 to 10,000 | ec61087e, whose simulator is byte for byte that of 756acdc2 | All pass |
| The 172 reproduction scripts | 756acdc2 | 167 pass. Two are the known waits for a missing member, and three have superseded set-ups or expectations |
| The README's two commands, from a new clone on 2 cores, with filled module and build caches | 756acdc2 | The demo took 62 s with its build, and the tests 9 min |
| Networks, proofs and archives of the four releases, and backup files of 54749450 | e2c397d6, by a model tester (the operator's tools) | All opened whole in 12 runs. None had a cancelled message |
| Programs of 54749450 across a rolling upgrade and `activate-rules` | e2c397d6, by a model tester (clients) | They worked. The old `send --batch` skipped one ordered message under a rate limit, as the changelog warns |

## Repeats of the suites with real processes

`test_e2e`, `test_typescript` and `test_browser` ran at the same time on eight cores that other work shared. CI gives them 32. **Ten passes in a row were not reached.**

| Commit | Runs | Passed | Failed tests |
|---|---|---|---|
| e2c397d6 | 7 | 1 | Nine. They showed four bugs of the product, and five tests that depended on speed. Each has its entry, and two causes are inferred |
| 724d468b to e0d0047b | 4 | 3 | `TestWorkerAndSubscriptionDoNotHang`, once. That build had the [watchdog's regression](../bugs/sdk/typescript-drops-a-leader-that-answers.md), which is the probable cause |

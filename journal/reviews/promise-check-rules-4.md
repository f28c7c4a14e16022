# The check of the promises under rules version 4

This is a model's check. The model had written none of the system, and changed no product code.

**Problem.** This release splits the gateway, replaces the storage, and changes ordered channels, idempotency keys, restores and the
sequencer. `test/promises` misses most of that: its producers set `ContinueAfterRefusal`, it has only free-text keys, and it cannot follow a restore.
It also accepts any refusal, so its verdict was `clean` on a run that showed the one bug below.

**Commits.** 97ff3a0, bed1281 and finally 9cdf430, each as unchanged processes on one busy 32-core machine. Upgrades started from 635ed7f.

## Method

The network is `topology generate --ledgers 10 --hubs 1 --seed 2`, reduced to 14 links so that paths have 1 to 4 hops. It has 64 processes, all three protocols,
finality delays of 220 to 1,000 ms and a 2 s challenge window. Each run sent 1,500 to 3,000 messages/s for 70 to 100 s, all to the `inbox` application.

A second recorder on the Go SDK wrote every call, answer and inbox entry, and a checker in Python judged that record. Neither is in the repository.
Each source had two producers with three ordered channels each, one of them with a `StallTimeout` of 1.5 s. They followed the
[documented procedure](../../docs/reference/api.md#ordered-channels), but kept sending for 150 ms after an error. Each channel had to execute its numbered messages
without a gap or repeat. Keyed sends were interrupted, repeated from another client, and repeated again after the load. About 1 message in 120 was followed
by status and proof. The checker detected each violation that was planted in a real record: 12 kinds, and a repeated execution after a restore.

| Scenario | Runs | Sent | Executed |
|---|---|---|---|
| `chaos random`: kill, pause, partition, wipe, rollback and corrupt, with a 2 MB history | 2 | 342,989 | 339,353 |
| Random faults with paused ledgers, a removed link, limits, a key rotation and two moves of the sequencer, one while it was down | 2 | 254,666 | 232,823 |
| Whole ledgers stopped in turn for 4 s, with permanent refusals | 4 | 445,294 | 394,335 |
| All processes killed twice, a forced recovery from copies, a replaced replica and a rolling restart | 2 | 267,953 | 260,559 |
| A start from file copies and then a restore: of a transit ledger, of the sequencer, and of a source whose lost messages were in transit | 5 | 581,525 | 558,763 |
| A rolling upgrade, `activate-rules` and random faults. Two runs also wiped replicas of both releases in mixed groups | 3 | 371,689 | 370,784 |

The rest of the sends were refused, had an unknown fate, or were lost or failed by a restore. All 18 records were clean. Seven of them, with 760,854 sends and every scenario, are of 9cdf430.
`test/promises` was clean too: in three runs of its own with 547,711 sends, two of them with forgeries, storms and wrong clocks, and in the three upgrades as built from 635ed7f, with 285,306.

## The bug

On 97ff3a0, a producer with `ContinueAfterRefusal` got `paused` for every valid ordered message in flight behind one permanent refusal: about 95 of 600 at 200 messages/s and
500 ms of finality delay. 635ed7f saved all 600, and so does 9cdf430, after 428df4d. A program with the SDK of 635ed7f still gets `paused`, as the changelog says, even with that option.

## Verdicts

The names and sections are those of [the promises](../../docs/reference/promises.md). Counts are of the 18 records.

| Promise | Verdict | Evidence |
|---|---|---|
| AT-MOST-ONCE, and no ID is reused | Held | 2,156,617 executions, 6,922 of them in blocks that a restore lost |
| NO-LOSS; an outcome never changes; every message settles; none fails without a cause | Held | 2,157,756 saved. Only restores left exceptions, all of the documented kinds: 1,425 forgotten, 6,839 with an unknown outcome, 6,004 on closed channels |
| ORDER | Held | 1,100 channels |
| FULL-CHAIN: a message executes as it was sent, and its proof verifies offline | Held | Every entry's hash; 5,582, 5,819, 3,850 and 3,007 proofs of 1 to 4 hops, and 187 without hops |
| Forged receipts are refused and logged | Held | 26 runs of `forge` and `false-claim`, judged by `chaos random` itself. The checker built no forgery |
| NO-PARTIAL | Held | The times of 16,316 committee, 20,728 light client and 3,754 optimistic hops |
| Deadlines and cancellation | Held | Only by `test/promises`: 581 expired and 14 cancelled |
| Saved only once final; an error means no effect; one answer per message, in order | Held | 15,249 unknown fates of producers; 900 streams without a gap in their sequences |
| No ordered message is saved past a failure without an explicit call | Held | 3,962 stops with 61,074 sends behind them; 2,538 calls of `Flush`, and 118 of `ResumeChannel`, 36 of them without a restore |
| `ContinueAfterRefusal` | Broken on 97ff3a0, held on 9cdf430 | Above |
| A key returns the first result, and refuses other contents | Held | 23,688 generated and 47,621 free-text keys; 6,918 conflicts refused |
| Reads are final and linearizable; the inbox has no gap or repeat | Held | 138,660 status requests, also through followers and `ClockReads`; every inbox read twice |
| A minority's faults cost only time; a whole group restarts unaided; replacing or restarting replicas fails no message | Held | About 600 faults in all |
| A ledger on file copies does not serve; once restored it reuses no ID, repeats no execution or key, and runs no lost message after a new one | Held | 5 restores. No send was saved and no entry read on the copies |
| The registry changes while the sequencer is down, and its move forks no ledger | Held | 4 moves, after which `registry status` showed all 10 ledgers at one revision. No concurrent or interrupted move |
| An upgrade from 635ed7f fails no message | Held | 3 upgrades, with both SDKs |
| Callbacks, deferral, lending, governance and migrations of their state | Not covered | |
| Power loss, full disks, volume snapshots, diverging replicas, and steps of most clocks | Not covered | |
| Restores of several ledgers, `reconcile --keys`, `resolve`, keyed ordered sends and the 24 hours of a key | Not covered | |
| The archive, the TypeScript SDK, roles, revocations, policies, shares and limits of the API | Not covered | |
| Times of failover and rerouting, `health`'s accuracy, the 10-minute window, and 30,000 messages/s | Not covered | |

## The reference network

`DURATION=60 scripts/scenarios.sh promises` ran once at commit 950f200, on 32 otherwise idle cores: 30,000 messages/s under 29 faults of `chaos random --seed 1`, among them a kill of all replicas
of `hub-b` for 9 s. The verdict was `clean`. Of 1,802,151 sends, 1,801,932 executed, 120 were refused for a deadline that was too short, 59 expired, 39 failed behind those on their channels, and one was cancelled.

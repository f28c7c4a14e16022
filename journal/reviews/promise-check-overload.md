# The promises under refusals, withheld messages, handovers and the upgrade

**Question.** Do [the promises](../../docs/reference/promises.md) hold on real processes with refusals at the source, withheld messages, planned handovers, forwarded covers and backlogs in the log?

**Answer.** No message was lost, executed twice or out of order, or executed after its refusal. `status` and `messages` made false statements about withheld messages, which is fixed.

## Method

Seven ledgers ran from the bundles of six hosts on loopback addresses. `a` reaches `c` through `hub` or `alt`, `b` only through `hub`, and `c`, `d` and `e` form a chain whose last link is
optimistic with a 2 s window. The machine had 32 cores and a load average of 40 to 190 from other work, so the runs say nothing about latency.

`test/promises` ran beside five further writers: the Go SDK and the CLI of this version and of 635ed7f, and the TypeScript SDK. They sent ordered, keyed and plain messages, with default producers and with
`RefuseWhenOverloaded`, with short contexts, deadlines, cancellations and retries. A second checker compared their records with the whole inboxes:

- A payload is in an inbox at most once, never after a refusal, and under the ID that every repeat of its key returned.
- A saved message that is in no inbox has expired by its own short deadline or was cancelled by its sender.
- Each channel executed a prefix of its accepted messages, in order.
- No status is pending after the decision, and no message passed a hop before a status that calls it withheld.
- A random sample of the executed messages has proofs from the history and from the archive. The TypeScript verifier checks up to 600 of those with a cover path.

`hopgate audit --require-settled` ended each run.

## Runs

Each was made once. "Saved" is the audit's count. Every saved message settled, and the audits and `test/promises` found no violation.
A is c5475837, and B is A with the fix below. The old SDK and CLI ran in all but runs 1, 5 and 12, which had no further writers; run 8 lacked both CLIs. Runs 7 and 15 used one directory, as `chaos` needs.

| Run | Commit | Faults | Saved | Also |
|---|---|---|---|---|
| 1 | A | All disks of `c` at 250 kB/s, 11 leader kills, stall timeout 2 s | 121,208 | 43,142 sends refused as `overloaded` or `unavailable`; 858 unknown fates |
| 2 | A | `hub`-`c` limited to 500/s, 10 leader kills, stall timeout 2 s | 214,521 | 2,171 `overloaded` |
| 3 | A | `hub` down for 45 s and `d` for 31 s; 4 leader kills, 3 wipes and a restart of all of `b`. Before the proofs, a wipe and a restart of each of `c`, `d` and `e` | 162,006 | 802 withheld statuses; 4,000 proofs each from history and archive, 2,085 with a cover path |
| 4 | 635ed7f to A | Upgrade of one process at a time, every fifth by SIGKILL, 4 wipes, leader kills; no watchers and a slow disk during the activation | 180,919 | 1,200 proofs each from history and archive |
| 5 | A | `c` down for 82 s; 4 wipes, 8 leader kills and restarts of all of `a` and `b`; backlogs of 100 to 140 MB per replica | 244,631 | Peak RSS of the processes then running 305 MiB |
| 6 | A | Links limited to 400/s and 200/s, 26 handovers by drains and slow leaders, 2 kills during them | 105,392 | 22,192 `overloaded` or `rate_limited` |
| 7 | B | 40 random faults of 11 kinds, with forgeries, storms and corrupt files; limited links | 121,543 | 295 withheld statuses |
| 8 | B | The replicas of `c` cut off from other ledgers for 30 s while relayers work; then no relayer for 16 s | 76,432 | No expiry of a polled message in the first part |
| 9 | B | Disks of `c` at 900 kB/s, leader kills | 177,919 | No overload |
| 10 | B | Disks of `c` at 480 kB/s, leader kills, stall timeout 3 s | 169,057 | 7,139 `overloaded`; 1,590 unknown fates |
| 11 | 635ed7f to 4c5e9a67 | As 4 with 3 wipes, a limited link, no slow disk, and without relayers for most of the upgrade and the activation | 141,938 | 49,104 retries |
| 12 | 4c5e9a67 | `hub` down for 80 s while `b` saves 16 kB payloads; 2 wipes, 5 leader kills and a restart of all of `b`; 750 to 830 MB per replica | 45,076 | `bench` and the audit only. Peak RSS 307 MiB; the backlog took about 65 s to drain |
| 13 | 4c5e9a67 | Hosts without CPU, or with 100 ms of delay; 3 leader kills | 143,526 | 3 handovers for CPU and 2 for slowness |
| 14 | 15f9161a | As 6 without slow leaders: 94 handovers, 20 kills during drains | 129,141 | 7,670 `overloaded` and 628 `rate_limited`. The relay into `c` became 18 s late; the cause was not examined |
| 15 | d4f6821c | As 7 with another seed: 43 random faults | 123,320 | 600 proofs each from history and archive |

Two reports were no finds.

- In run 10 the second checker flagged 127 pending statuses up to 6.5 s after `decided_at`. All were of the throttled ledger: `decided_at` is the block's time, and a slow disk commits it seconds later. The rule's allowance of 1 s was wrong.
- In run 4 the checker of 635ed7f ran too, and refused 9,995 proofs as `malformed`, and reported nothing else. The changelog says that linked proofs need the new verifier.

Not run: packet loss, power loss, several machines, the 10-minute window, and applications other than `inbox`.

## The find

A client traces a pending message by the height of the block that made its attempt. For a withheld attempt that leads to a batch without the message. The source marked the case by the state of the
message's flight, which does not last. So:

| Case | What the client said | Count in the hub outage |
|---|---|---|
| The deadline has passed, and no expire attempt has been made yet | Hops are passed, and the message is two ledgers further | 5 statuses |
| The message was sent or cancelled later | `follows_first_attempt`, with the hops and `expected_by` of the attempt that never left | 25 statuses |
| Any withheld message in `hopgate messages` or `ListUnsettled` | The trace of another message's batch, up to "has reached" the destination | Not counted |

The source now keeps the set `FirstUnsent` until the settlement. `withheld` follows from it, and the API omits `expected_by` of such an attempt, without which neither SDK follows it. The set is not part of a block's digest.
A flag in the message's record would have needed the decision before the record is appended, and another record format. On three ledgers, the first and the last case showed in 2 of 2 runs before the fix and in 0 of 1 after it.
`TestStatusOmitsAFirstAttemptThatWasNeverSent`, `TestUnsentFirstAttemptHasNoExpectedTime` and `TestListShowsAWithheldMessageAtItsSource` fail without it.

The SDK of 635ed7f does not know `withheld`, and traced such a message's block until the API omitted that height. An unsent attempt was also still listed, which [a later change](../bugs/health/explorer-false-statements.md#a-withheld-first-attempt) ended.

# Second reading: a permit that stays valid, changed tests and three fixes

The reader wrote none of the code under review, but wrote the corrections below.

## A permit that replicas of 635ed7f leave valid

The [previous review](restores-and-topology-apply.md) suspected a reused ID. On four hosts, this release restored a ledger, and replicas of 635ed7f served the new incarnation. They were upgraded,
and returned to a backup from before the restore. `health` then advised `finish-restore`. Each cell is one run.

| Between the upgrade and the rollback | Relayers since the backup | Before | Now |
|---|---|---|---|
| `registry activate-rules` | Stopped | **One ID for two messages** | `finish-restore` refuses, and `health` advises a restore |
| Nothing | Stopped | **One ID for two messages** | The same: `TestKnownIssuePermitOfAnUnobservedRestoreReusesIDs` |
| Either | Running | The permit is accepted, but the ledger saves no send | Not run |

**Fix.** Only `ledger restore` ended the permits of ledgers that had confirmed its revision. Every rollout now does, so the last step of an upgrade closes the gap.

**Why the rest is open.** In one run, upgraded replicas start from the backup after a restore under the earlier rules. In the other, replicas of 635ed7f serve first, and no witness hears of it.
The operator's directory, the disks and the witnesses are equal in both, and the first run is the documented restore of every ledger.

| Option | Verdict |
|---|---|
| No permit for a restore under the earlier rules | It refuses the first run |
| A restore's revision that 635ed7f cannot apply | It changes a format, and the other ledgers may still run that release |
| Every later revision ends the permit | It would end that of a ledger that is still down for its restore |
| `health` and `registry status` end it | They only read, and [that side effect](../decisions/restore-permit.md#an-unused-permit) closed nothing before |

The two permit fixes of that review only withdraw or narrow a release, and no path through them was found that releases more than before.

## A reconnection without a backoff

Any message reset the count of failures, so a replica that sent a heartbeat and then ended the stream got 2,500 streams in 10 s of virtual time. A stream must now last for the longest delay after its first message,
which leaves at most 110. The TypeScript SDK's subscriptions had the same bug. Both tests fail without the fix. The cost is a delay of up to 100 ms, or 200 ms in TypeScript, after several short streams in a row.

## Changed tests

A script compared each Go test function and fixture of 54749450 with that of cec0d253, and printed the lines whose numbers, strings, operators or checks differ. Those were read.

| Change | Verdict |
|---|---|
| `TestConcurrentReadsShareFewConnections` allows 88 instead of 50 | **Weaker, and corrected.** The total depends on the scheduler: 18 of 100 runs exceeded 50, and a limit of 16 dials gave 39 in 3 of 3, so it passed. `TestConcurrentReadsStartAtMostEightDials` now holds the handshakes. It passed 200 of 200 runs, and fails with a limit of 9. The same total with paced reads was tried, and failed 2 of 100 |
| `TestRestoreDuringARollingUpgradeEndsWithTheUpgrade` was deleted with the rolling upgrade from ea271bc | **Weaker, and corrected.** A restore can also meet replicas of 635ed7f, so it runs with those |
| `TestDiskThatIsSetAsideUnderAnEarlierReleaseCatchesUp` and one case of `TestDifferentDigestStopsOnlyAReplicaWhoseLogIsAccepted` were deleted | Accepted. They need a leader of ea271bc. Other tests cover every statement of `abandonOnConflict` |
| `atexit_sleep_ms=0` | Accepted. A report is written when the race occurs, so only a race of a goroutine that outlives `main` by under 1 s is missed. No ordinary build runs that second |
| `TestEqualRecordInAnEarlierDirectoryPreventsAFalseGap` writes a valid permit | Accepted. Only the set-up differs |
| `TestBlockRateFollowsTheLoadOfTheMembersMachines` has other cases | Accepted. The rule changed. The tolerance did not, and the return to short ticks is new |
| `TestLeaderStoresNoClockStepWhileItsTimeIsUnchecked`, `TestUnsentFirstAttemptHasNoExpectedTime`, the spent permit's former expected failure | Stricter |
| `countSnapshotChunks` divides the snapshot's size | Accepted. It counts the same chunks, to within one |
| The catch-up scenarios send twice as much | Accepted. The state has each payload once |
| The scripts of `test/knownbugs` are Go tests | The three that were compared have the same steps and conditions |
| The simulator | No oracle, bound or seed changed |

## Three fixes of wrong answers

These were read with their tests, and not run on real processes.

| Fix | Verdict |
|---|---|
| [A read outlasts a stop](../bugs/restore/read-outlasts-stop.md) | Right. A confirmation for a stop is dropped before any batch can finish. Reads by the clock need a majority that has served. The fix is partly the leader's, so a leader of 635ed7f keeps the bug |
| [An old suspension permits a step](../bugs/clocks/old-suspension-permits-step.md) | Right. The age of the reading is in local monotonic time, which a suspension stops, so a real suspension still has a recent one |
| [A catch-up passes its witness](../bugs/clocks/catch-up-passes-witness.md) | Right, at its stated cost: a slow answer leaves the ledger behind by that delay |

The key tables' arithmetic of a29840e3 is right too: every sum that a later addition reads has an even index. It was reverted, because its gain was within the noise.

## Three adapted reproduction scripts

| Script | Verdict |
|---|---|
| `last-copy-erased` | As strict. The adapted script still fails on 2c549c8, with a reused ID |
| `kj3-verdict-of-another-message` | As strict, by reading. Without `ORIGIN` the rollback is undetected, which the bug needs |
| `old-disk-after-restore` | As strict, by reading. The reconciliation only admits the first payment's key, and precedes the old disk's return |

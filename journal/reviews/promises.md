# The independent check of the promises

**Problem.** `hopgate audit` trusts the ledgers' event logs. A client never reads those, so a wrong status or a lost inbox entry passes it.

**Options.** A second reader of the event logs would repeat the audit. A status per message costs several RPCs each. We chose the inbox
for every message, a status for every message that is not in an inbox, and statuses over time and proofs for a fixed number per second.
Times are differences on the recorder's monotonic clock, so an offset of its clock matters only to `wrong_deadline`.

**Runs.** One busy 32-core machine, `chaos random` with kill, pause, partition, wipe and rollback. "Generated" is `topology generate
--ledgers 8 --hubs 1 --seed 7` with finality delays capped at 2 s and a 2 s window.

| Network | Seed | Messages/s | Sent | Result |
|---|---|---|---|---|
| demo | 1 | 2,000 | 61,653 | 5 `status_of_unsaved` |
| generated | 2 | 3,000 | 90,960 | clean; no message expired, because every short timeout was below the source's floor. The timeouts were raised |
| demo, also corrupt, clock and halt | 3 | 3,000 | 91,122 | 1 `status_of_unsaved` with the old SDK; clean with the fixed one |
| generated, from a client bundle | 4, 5 | 3,000 | 90,248; 75,814 | clean |
| demo, from a client bundle | 6 | 3,000 | 90,593 | clean |
| fallowmere on ten 8-core machines, commit 03ee690, 15 faults of machines and disks | 1 | 30,000 | 4,505,673 | clean |
| The same machines' size, commit 2b3419d, eight faults, started seconds after `bench` ended | 1 | 30,000 | 3,603,860 | 5 `inbox_changed` |
| The same seed and faults on a new network | 1 | 30,000 | 3,603,860 | clean |
| The same machines' size, commit 19ba897, 15 faults with a one-way partition and a clock jump; 113,456 statuses, 21,308 proofs | 1 | 30,000 | 4,505,673 | clean |
| One machine, commit 3ca4d98, 19 faults; 18,964 statuses, 5,814 proofs | 1 | 30,000 | 1,201,190 | clean |

The run with `inbox_changed` broke the checker's condition that nobody else commits the inboxes. It saw 2,250 entries of `bench`, whose last commits were not final yet. All five ledgers
have a finality delay of 6 or 12 s. Afterwards three of their inboxes began with a flow's first message of the checker, and two still with one of `bench`. Neither the checker nor the system changed.

**Reads without a Raft round.** The checker used one default client and polled at intervals of up to 30 s, so it seldom read an outcome while a
replica could lack it. It now reads 100 inbox entries per second at once, through a default client, `PreferFollowers` and `ClockReads`. Such an entry's send
may have an unknown fate, and its block then has no upper bound for `wrong_deadline`. We planted a bug that serves "no outcome" from the local state, and ran
`demo` on five machines at 1,000 messages/s:

| Fault | With the bug | Without it |
|---|---|---|
| None | clean, twice | clean |
| One machine paused for 1 s, eight times | clean | Not run |
| One machine partitioned from its peers, not from the client | 295 `status_regressed`, 143 `proof_invalid` | clean |

The guess that a prompt read alone would expose the bug was wrong. One run with the bug and no fault counted 62 `pending_without_destination`; its logs were
not kept, and the cause is unknown. One more rehearsal is void: a mistake in its script deleted a machine's data and never restarted those replicas, so a ledger of
four with one more rolled back stayed without a quorum. Its verdict was `violated`, and the rules were not recorded.

**The 30-minute run of 19ba897** ([figures](../measurements/multi-machine-results.md#faults)) had a clean audit and 160,169 retries. Sampled disk use reached 4.8 GB per machine. Its logs showed:

| Observation | Cause | Change |
|---|---|---|
| Two replicas found `MANIFEST` corrupt after a power loss, erased their data and recovered | The test had rolled back both with `cp` and no `sync`, 5 and 8 minutes earlier, and those kernels delay writeback for 10 minutes. `Open` does not sync a manifest that it only reads | None. Run `sync` after restoring a data directory |
| Two watchers challenged 101 claims of honest proposers, just after their machine was paused for 5 s | Probably a deposed leader on that machine answered that the heights do not exist: for 97, it logged its successor within 60 ms before the challenge | None. Relayers answer false challenges, and every message settled |

**Faults found or confirmed.**

| Fault | Fix | Cost |
|---|---|---|
| `pending` for an unsaved ID while its source is down | `unavailable` | A saved, undecided message gets that error too |
| Revoked clients could read `/debug/pprof` and `/process` | Both are behind the API's check | A client cannot profile a recovering replica |
| A forged delivery at a huge height blocked an optimistic link forever | An unfreeze forgets the height. Passed claims stay void, since no watcher could challenge them | Four counters in the link's record |
| A copy from before the first start voted without a proof | See recovery-rule.md | A first start of 5 or 7 replicas needs 4 or 5 |
| A primary relayer that passed one batch per 300 ms was never replaced: 124 of 750 messages had executed after 40 s | A standby takes over after 5 s of lag | Repeated submissions every 5 s during a real backlog |
| `bench` released other clients' inbox entries | It reads each entry before it commits it | One more read per message; not measured |
| `TestFailover` failed: a new leader took the lag of inherited blocks for a lack of CPU | Only its own blocks count | None |

**Not fixed.** A status goes from an outcome back to `pending` while the destination is unreachable and the source has not learned the
outcome: 10 to 110 of 11,000 to 18,000 answers per run. An error instead would hide where the messages to a dead ledger wait.

## With outcomes bound to digests

| Network, at 30,000 messages/s | Sent | Verdict |
|---|---|---|
| Seven 8-core machines, commit 8b2f8b5, four power losses and three pauses, after a `bench` run | 3,002,759 | `incomplete`, without a violation |
| The same seed and faults on a new network, commit 2380438; 88,681 digests compared, 14,219 proofs | 3,002,759 | clean |
| One machine, commit 2380438, random kills, pauses, partitions, wipes and rollbacks; 54,607 digests compared, 8,667 proofs | 1,802,151 | clean |

In the first run the checker read one inbox again from a cursor that `bench` had committed earlier. Such a cursor used to be clamped, and is now refused.
The checker was corrected, and a separate review tightened the correction ([budgets-review.md](budgets-review.md)).

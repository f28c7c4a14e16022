# A seeded simulator on the production code

## Problem

Fault tests on real processes are slow, cannot wait for a 10-minute window, and do not replay. The
promises need tens of thousands of fault combinations, at about 0.6 s of CPU per seed.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Reading the event logs | A wrapper of the machine sees every `Apply`. The first application of a height feeds the audit, and every later one must have the same digest | Reading the logs at the end: a block that was applied and then lost would be gone, and that is the bug of voting on an old disk |
| The 10-minute window | 4% of the seeds have it, with three fault phases around the claims' maturity. 40% have a window of 1 to 4 s | The window in every optimistic seed: idle heartbeats for 20 to 70 virtual minutes cost seconds per seed. Skipping idle time would need a hook in the replica |
| Liveness | Most messages have a 24 h timeout and a permanent path, so only a retry settles them | Short timeouts everywhere: expiry would settle a message that the retry logic has lost |
| Fault mix | Each seed draws a subset of the kinds | All kinds in every seed: pairs of rare faults would seldom meet |
| Lying relayers and hubs | A frame filter submits a forgery just before the genuine delivery, so an authentic forgery takes its sequence | Separate attacker actors: they would have to track each link's cursor |
| Planted bugs | Text edits through `go test -overlay`; each names the check that must fail | Switches in product code. Accepting any failure: a panic or a compile error would count as a catch |

The 4% and the other shares were set before measuring and not tuned.

## Bugs found

The first version passed 3,100 seeds, in which every fault ended.
Both bugs appeared after adding *lasting* faults, under which messages must settle while alternate links stay halted.

| Seed | Bug | Fix |
|---|---|---|
| 542 | A lane's failure counts only grew. A path that had failed while it had no alternative was not tried again until every dead path had failed as often, at 37 s each. The seed was unsettled after 5 minutes with a healthy path | No path is more than one failure ahead of the next one chosen. `TestRecoveredPathIsTriedSoonAfterLongOutage` |
| 21783 | After a refusal a relayer's window is 1, and it polls after every submission. If submissions then vanish while polls pass, it resubmitted every round trip: 31,729 times in 10 s in the direct test. No check failed; the seed was still running long after 2,999 others had ended | The second loss in a row backs off like a refusal. `TestRelayerBacksOffWhenSubmissionsVanish` |

Both direct tests fail without their fix. No nondeterminism was found: replays matched from the first run.

## Slow, and not fixed

- With an early-message quota of about one message, an ordered channel that spans lanes advances by a few messages per round
  trip. Seed 1486 of the first version passed after 2 h 2 min with a bound of 2 h 5 min. No fixed bound covers that, so small
  quotas are no longer drawn together with the real window or with bursts.
- A source cannot tell which link of a path failed. With 8 paths of which one worked, it tried all 8, in 2 min 25 s.
- `registry.Apply` took 28% of the CPU in the first profile, mostly because each revision decompresses every key of every
  epoch again. The simulator was within its budget, so this was left.

## Limits

No check bounds the traffic, so a busy loop shows only as a slow seed.

## Faults outside the trust model

Rollbacks and stolen keys give one ID to two messages and take blocks back. The audit assumes neither, so it cannot judge them.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What is true | A wrapper of each application records its handlers' calls. A message is its ID, sender, channel, deadline and payload | `Decided` events: the planted bug that logs a deferral as an execution would pass |
| When | A further phase with the same workload and faults, after all checks. Both audits replay the recorded inputs | In the first phase: its exemptions would weaken half of the seeds. A phase without faults, as at first: it found none of the bugs below |
| When detection may miss | Derived from the run: what the witnesses' final blocks held, and the time since the rollback | Any miss amid faults: that would have excused both bugs in the wait for witnesses |

| Bug | Seeds | Fix |
|---|---|---|
| A forged message that waited for a predecessor outlived the revocation, with its quota and a stalled channel | 19 of 800 | A revocation rechecks the waiting messages. `TestRevocationDropsForgedWaitingMessage` |
| So did a message of a lost block after its source's restore | 1 of 2,000 | A restore does too. `TestRestoreDropsWaitingMessageOfLostBlock` |
| Each restart refilled the bucket of small clock steps: five steps of 200 ms were all followed | 2 of 800 | A leader without an inherited time starts with an empty bucket. `TestRestartsAllowNoFurtherSmallSteps` |
| A receiver that learned of a restore first moved the sender's outbox, which then kept an old batch. An optimistic link stalled for good | 2 of 600 majority rollbacks | A restore empties every outbox. `TestRestoreDropsBatchesThatFollowTheReceiversCursor` |
| A leader that inherited an unapplied revision took a certificate of an unknown epoch for no evidence, and served | 1 of 2,000 | It keeps asking. `TestLeaderWaitsForInheritedRevisionOfWitness` |
| Followers took a waiting leader's block for service, so its successor did not wait | 1 of 2,000 | Such a block is marked `PrecedesService`. A review found it at the same time |
| Three of four replicas started from a backup without the current fourth. Terms were reused, chains mixed, and replicas never recovered | Dozens of 600 such rollbacks | A partial poll needs two current peers. [ledger-review.md](../reviews/ledger-review.md) found it too |

Wrong guesses:

- The last bug first looked like a limit, because the fourth replica stopped with a digest mismatch in all 8 cases of 300 seeds. A run with only that fault showed the rest, and the exemption was removed.
- The planted bug in the attestors' cache was not caught at first. The attacker answered its own requests from its cache, and the attestors have a second defence.
- Any valid checkpoint that a witness had seen was taken for evidence. A witness keeps the newest, whose epoch may be revoked later.
- A backward step was taken to be harmless across a restart. Its correction during an outage is a forward step that rebooted machines cannot see: 3 of 1,800 seeds gained up to 3.3 s.
- The last two, and a restored source's pruned digests, were then exempted as limits. [late-changes-review.md](../reviews/late-changes-review.md) fixes the product instead.

### A restore froze a light client link

At e42e65c, seed 592 failed `settlement_timeout` with 85 unsettled messages. Ledger `d` rebooted from a backup while its clocks were set back,
so its block time resumed 9.8 s behind. Its first batch after the restore was 3.2 s earlier than the last one that `c` had accepted, which was
of a lost block. The light client took that for a conflict and froze the link. A restore lifts only the freezes that precede it.

Conflict proofs ignored earlier incarnations already, but the stored checkpoint did not. The same omission froze a link on a lower or equal
height, if the receiver had the restore's revision and the sender did not.

| Option | Result |
|---|---|
| Discard the stored checkpoint if its incarnation is below the registry's | Chosen. It covers times and heights, and changes no format |
| Compare only checkpoints of one incarnation | Not built. It misses the second case, and stolen keys could avoid a freeze by their choice of height |
| Start an incarnation after the times of the lost blocks | Not built. The ledger does not know them |

`TestRestoreWithEarlierBlockTimeFreezesNothing` and 4 of the 7 cases of `TestLinkStateAcrossRestore` fail without the fix. With it, the seed's log is
identical up to the block of the freeze, and its slowest settlement takes 17.75 s. The 200 seeds 4, 8, ..., 800 pass.

Read, and neither reproduced nor changed: a witness retains an older checkpoint only before a gap of 4 s in block time, or a key rotation. A ledger that
reboots from a backup with its clocks set back may leave no such gap. If it also passes its lost heights while no witness answers, later detection may miss.

## Block time that gained on true time

At e42e65c four seeds failed `block_time`. In each, the ledger was behind its clocks and reported it, and a new leader then took the step without an operator.
The check is unchanged. With the fixes, each seed reaches the same election with the same samples and keeps its time. Seeds 1 to 300 pass too.

| Seeds | Bug | Fix |
|---|---|---|
| 6659, 8146, 9036 (275 to 361 ms) | A new leader had a member's time from before several backward steps. It took that lead for proof of its own suspension, which bypasses the step limit | Leaders pass on the sum of the backward steps, and only a lead beyond it counts. `TestMemberThatMissedBackwardStepsAllowsNoForwardStep`, `TestSavedTimeFromBeforeBackwardStepsAllowsNoForwardStep` |
| None; found by reading | A sample of a member's time never expired, so drift alone produced such a lead: 500 ms in 50 minutes in the test | A sample from before the last leader's frame does not count. `TestOldSampleOfTheLedgerTimeAllowsNoForwardStep` |
| 2874 (4,196 ms) | Three of four clocks made a second refused step, which was undone while every machine rebooted. Their corrections gave a time before the last block, so the leader used the wall clocks and lost the first refusal too | It first looks for a clock whose correction still gives a possible time. `TestUnchangedClockKeepsARefusedStepAcrossReboots` |

Each test fails in all its seeds without its fix. Removing the allowance for a suspension instead fails 5 of 16 seeds of `TestSuspendedMemberDoesNotSetTheTimeOfARestartedGroup`.
The cost: if all peers of a suspended replica have restarted, a suspension shorter than the sum of the backward steps is only reported.

One case remains. If the second step of seed 2874 includes every clock, the ledger still starts from the wall clocks (8 of 8 seeds of the test, changed that way), and
`block_time` would report it. Its blocks and clocks equal those of a ledger whose single step was corrected during a longer outage. Starting both from the last block
was not built: the latter would be behind by its whole outage, which `TestWholeGroupRestartsAfterClockStep` forbids. Nor was storing the earlier steps in each block.

## Planted bugs

The first 14 were caught within the first 18 seeds; the test took 26 s of wall time and 158 s of CPU. docs/internals/simulator.md has the checks.
The slowest was the unchecked earlier hop, at seed 18. Forwarding in a separate block also breaks the destination's check that a
hub's receipt and checkpoint have one time, so that mutation removes the check too, and only a restart reveals it.

## Runs

| Code | Seeds | Result |
|---|---|---|
| First version | 1 to 3,100 | Passed. The first 100 took 0.35 s of CPU each and saved 9,742 messages |
| With bursts and lasting faults | 1 to 1,200 | Passed, at 0.52 s of CPU each |
| With both fixes (ca9b813) | 1 to 10,000 | No failure in the first 5,400 s of CPU, on an overloaded machine. It had not ended when this was written |
| 690fc54 | 1 to 10,000 | Passed, in 5,538 s of CPU. The slowest settlement after the last fault took 108 s with a short window and 92 minutes with the real one |

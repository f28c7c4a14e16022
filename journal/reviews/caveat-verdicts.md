# Verdicts on the caveats of ea271bc

A model reviewer asked of each caveat of that manual (C) and of its journal (KJ): does it still excuse lost data or a wrong answer under default settings?
The three new known issues and C15 were run. The other verdicts come from reading. A name in italics follows `TestKnownIssue`, and has a row in the README.

| Item | Caveat | Verdict |
|---|---|---|
| C1 | A rollback can go undetected | [Fixed](../bugs/restore/k1-undetected-rollback.md) for a silent witness. **[Open](../bugs/consensus/undetectable-faults.md)** if no witness saw the blocks: *RollbackOfEveryLedgerReusesIDs* |
| C2, C3 | Uncommitted blocks are applied; witnesses get only 5 s | Fixed: [C2](../bugs/consensus/kj1-uncommitted-block-applied.md), [C3](../bugs/restore/k1-undetected-rollback.md) |
| C4, C16 | Forced recovery, or the loss of a majority's disks, loses blocks | No copy is available. It takes an operator's command, and the README's limits name it. `TestForcedRecoveryThatLosesBlocksStops` |
| C5 | A key lasts 24 hours, and a restore can lose it | **Open**: *KeyIsNewAfterItsRetention*, see below. [Narrowed](../bugs/sdk/kj5-key-from-a-fast-clock.md) for a restore |
| C6 to C11 | Lying replicas, stolen keys, and what a proof omits | Outside the [trust model](trust-model-verdicts.md). The delay of C9 is *BurstOfReplayedHopsIsAdmitted* |
| C12, KJ48 | Steps shorten a window by 370 ms; a slew is followed | The 370 ms are the promised bound. **Open** for a slew: *SlewOfMostClocksAdvancesBlockTime*, see below |
| C13 | The refusal log has a rate limit | The counters [have the rest](../bugs/health/refusals-not-logged.md) |
| C14 | The registry can fork | [Fixed](../bugs/restore/restore-limits.md) for a restore. **Open** with `--sequencer`: *TwoSequencersForkThePartitionedRegistry* |
| C15 | A change exits 0 without every ledger | The output names the missing ledger. After its start, that ledger refused the revoked client. `TestLedgerInstallsMissedRevisionsBeforeItDecides` |
| C17 to C19 | Outcomes can be unknown, and a resolution has no proof | The status says so, and `resolve` [refuses a contradiction](../bugs/operations/resolve-turns-error-into-success.md). *MessageSentDuringTheOutageBeforeARestoreNeedsResolution* |
| C20, C21 | History and digests are pruned | Retention on a [finite disk](caveats.md), in the README's limits. Verdicts stay provable, and the rest fails with `pruned` |
| C22 | An ID alone may name another message | It takes a forgery or a rollback, and the answer names its digest. [Fixed](../bugs/restore/kj3-verdict-of-another-message.md) for the sender |
| C23, C24 | Expiry needs both ends; delays can expire a message | The verdicts are true. *DeadArchiverExpiresMessages* |
| C25 | Wrong clocks after a reboot expire messages early | [Fixed](../bugs/clocks/reboot-expires-early.md) while a witness has the right time. **Open** otherwise: *RebootOfEveryLedgerWithTheSameWrongClocksExpiresEarly* |
| C26 | A failed `OnOutcome` is not repeated | Its own error is the application's decision, and a transient refusal defers it: `TestTransientRefusalOfASendDefersMessagesAndCallbacks`. *CallbackOfTheBackupsMessageCannotSend* |
| C27 | A stopped clock makes reads stale | `ClockReads` is off by default. A revoked client gets only true outcomes that it [could read before](caveats.md) |
| C28 | Only a lookup finds damage in an older segment | The lookup reports it, and [other records stay readable](../bugs/archive/damaged-segment-blocks-later-proofs.md). An earlier scan could repair nothing |
| C29 to C31 | Failures close a channel, errors do not, and a restore leaves gaps | Defined behaviour with true verdicts. A restored source refuses ordered sends until they are reconciled |
| C32 | A refused message does not stop its channel | [Fixed](../bugs/sdk/link-rate-limit-skips-ordered-messages.md) for transient refusals. Concurrent calls have no order to keep |
| C33 to C38, KJ34 to KJ36 | Throughput, shares, disk use, the size of proofs, a stalled event loop | Time and space only. *StuckMessageRetainsLaterDigests*. KJ34 to KJ36 have no fix |
| C39 | A restart can need all members | An outage, in the README |
| C40 | A lost end of the log looks like an old disk | [Nothing confirmed is lost](../bugs/restore/restore-limits.md) |
| C41, C42 | Upgrades stop the network; the simulator has gaps | No claim about answers. test/compatibility has a rolling restart; see also the [exemptions](simulator-exemptions.md) |
| KJ32, KJ41, KJ42 | Payloads outside a limit; a skipped checkpoint; a false "missing" | Fixed: [KJ32](../bugs/health/kj32-unsettled-search-loads-payloads.md), [KJ41 and KJ42](optimistic-known-limits.md) |
| KJ47, KJ49 | Backward steps, or a suspension, leave a ledger behind | **Open**: *SourceThatIsBehindSetsEarlyDeadlines*, see below |
| KJ50 | A first start gains up to 19 ms | Within the promised 370 ms |
| KJ51 | A destination that is behind refuses with `window_open` | The expiry is true and not early: `TestRefusedMessageExpiresIfClocksNeverAgree` |

## The three new known issues

The first two have had [attempts that failed](../decisions/clock-lag-and-slew.md). So has [the third](../bugs/sdk/key-is-new-after-its-retention.md).

**A source that is behind sets early deadlines.** [An earlier review](ledger-review.md) held that backward steps shorten nothing. They shorten timeouts: after 59 steps of 200 ms and their correction, a message with a timeout
of 10 s expired before 10 s had passed. It never executes, and the ledger reports the offset. KJ49 leaves the same state, which the test does not reach by a suspension.

| Option | Objection |
|---|---|
| Follow the correction, or add the refused step to deadlines | The run has a twin in which the small steps were right and the large one is wrong. There a message would execute after its timeout, which is worse |
| Limit backward steps | A leader whose clock runs fast would shorten windows |
| Refuse sends while a step is refused | Every wrong step of most clocks would stop a ledger whose time is right |

**A slew of most clocks advances block time.** At 1/12, block time gained 2 s in 24 s, and windows and deadlines count block time. The slew changes both clocks that a replica reads, so it sees nothing.
`CLOCK_MONOTONIC_RAW` would show it on Linux, so a fix is possible. It would move timers, leases and the saved time to another clock, and a slew that corrects wrong clocks would then leave the ledger behind, as above.

**A key is new after its retention.** A repeat after 25 hours executes again. Keys are arbitrary text, so refusing an old one takes state for every key that was ever used.

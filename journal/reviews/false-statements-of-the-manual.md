# False statements of the manual, and the list of open bugs

Model testers reported these on 54749450. A model that had written none of the [first corrections](../bugs/health/manual-contradicts-itself.md) checked each again under rules version 5.
*Read* means that the page was compared with the code, and *run* that the program was run.

| Report | Verdict | Evidence |
|---|---|---|
| `registry resume` precedes `first-start`, and then exits 1 | Corrected earlier | Read; `TestAddedLedgerStartsOnceAndWithoutALateHost` |
| The manual and `health` imply that a downgrade works until `activate-rules` | Corrected earlier | Run: `health` during an upgrade |
| A voting period above 49 days is accepted | Fixed earlier, in governance 5 | Run: 54749450 accepts it, and the upgraded network refuses it |
| The changelog omits the removal of `ir.NewHashedPacket` | Corrected earlier | Read |
| A proof's version can change from 2 to 1 | Still true of a proof without revisions, whose meaning stays the same. Releases issued both, so neither can be refused. The specification says so | Read. `TestEverySingleByteChangeFails` does not try that value |
| Stored refusals | The three pages agree: from rules version 5 on, only a permanent one stays under a key | Read |
| How much a window may shrink | It does not shrink. **Corrected now:** the ledger's page let a step shorten a deadline by 370 ms, and the promises by 250 ms. The code refuses a step above 250 ms; the rest is drift | Read |
| Forks | Corrected earlier: the sequencer prevents them while it keeps its data. The README's limits have the other case, which [has no fix](limits-without-a-fix.md) | Read |
| The retention of keys | At least 24 hours. **Corrected now** in the specification, which said exactly 24 | Read |
| Corrupt data is erased | Corrected earlier: it is set aside | Read |
| The default client | **Corrected now** on the command line's page, which omitted `$HOPGATE_CLIENT` | Run |
| The time of a link's report | Corrected earlier: about 3 s, or 10 s for a slow link, on both pages | The two pages |
| The README's figures lack their conditions | Corrected earlier | The README |
| The specification leaves open a receipt's checkpoint digest, the place of L1 and L2, and what is replaceable | Each is stated | The specification alone |
| It leaves open the incarnation of a height, the range of `gaps`, and the encoding of a history | Each is stated | Read |
| It lacks the delivery with a certificate of rules version 5 (found in this check) | **Added** | Read |
| A restore activates "the newest rules" (found in this check) | **Corrected:** it activates version 4, and never 5 | Read |
| The simulator's page says that a seed fails | Corrected earlier | The page |
| The README points to a second list of weaknesses | **Removed.** The following rows are what that list had | |
| A failed migration, retained digests, failed sequences, a dead archiver, lost refusal counts, a block that only a follower has | Open, each with a row and a test | The README |
| A saturated leader keeps leading; a follower with a stalled disk wins | Fixed | `TestSaturatedLeaderLeavesAlthoughAFollowerIsMostlySilent`, `TestFollowerWithAStalledDiskLosesTheElection` |
| A short timeout ends during the search for a path; an idle channel copies a dead route | Fixed | `TestSearchFindsTheOnlyWorkingOneOfManyPaths`, `TestNewGroupOfAnIdleStreamAvoidsAFailedPath` |
| A slow clock, a reboot or a step refuses writes after a restore | Fixed | `TestClientWhoseClockIsBehindWritesToARestoredLedger`, `TestNoClockDecidesAboutAScopedTransaction` |
| A low claim, a revocation, a skip or a dismissal hides a witness's evidence | Fixed | `TestLowForgedClaimHidesNoLostClaim`, `TestRevocationAfterASkipHidesNoLostClaim`, `TestSkipOfTwoWitnessesDismissesBoth`, `TestDismissalKeepsTheSameBlockAtAnotherWitness` |
| A fork marker outlives an undone rollback | Fixed | `TestUndoneRollbackCausesNoGapAfterALaterRestore` |
| Lookups beside `archive --follow` report an incomplete archive | Not reproduced. A lookup now knows the synced index | Run: 0 of 1,095 at 300 messages/s, where 5 of 1,809 had |
| The archiver exits for a damaged first line | **Occurred, and is [fixed](../bugs/archive/damaged-first-line-stops-the-archiver.md)** | `TestWriterContinuesASegmentWithADamagedFirstLine` |
| A client's deferred messages wait behind another's | **Occurs, and can expire them. It is [open](../bugs/applications/deferred-message-expires-behind-others.md), and now has a row** | `TestKnownIssueDeferredMessageExpiresBehindThoseOfAnotherClient` |
| `health` prints separate `ledger restore` commands for ledgers that need one together | It prints separate ones for two stopped ledgers, and they work | Run: once with the sequencer among the two, and once without |
| The other leads of [that list](remaining-weaknesses.md#leads-that-nobody-has-followed) | Not run. One was shown, on unreleased builds only | |
| [Five open weaknesses](open-weaknesses.md) | Fixed, or they have a row. The delay by forged transit packets is within the trust model | The README, [verdicts](trust-model-verdicts.md) |
| [Bugs that had no test](bugs-without-a-test.md) | Each open one has a row, and all but the one of 160 machines have a test | The README |

## The upgrade from 54749450

The exported Go declarations, the TypeScript exports, the flags of every command and the proto files lose nothing since 54749450, and no signature needs a change of its callers. The changelog has the changes of behaviour.

A demo network of 54749450 was upgraded by the changelog's steps. Its proof, idempotency key, archive and backup worked afterwards, and so did the earlier `send` and `verify`.

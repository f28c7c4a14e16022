# Review of outcomes, restores, deferrals and channels

A model's independent reading of the code for counterexamples to AT-MOST-ONCE, NO-LOSS, ORDER, "`executed` means that this message ran" and
"`failed` means that it never ran", and a run of the restore manual as a user.

## The manual, followed literally

Three ledgers (a, hub, b) on real processes, a committee link and an optimistic one with a 12 s window. One producer sent about 400 messages/s, half of
them ordered. `archive --follow` ran and was restarted whenever it exited. After the restore a second client asked `status ID` for
each saved ID in `ledger losses`, and sent each `unknown_message` again. One run per cell, with the CLI and the Go SDK only.

| Rollback | Saved (before; after) | False `executed` or `failed` | Payloads executed twice at 4432153 | After the fixes |
|---|---|---|---|---|
| Source, 5 of 5 | 39,731; 44,551 | 0 | 7,460 | 0 |
| Source, 3 of 5 with 2 lagging | 39,371; 44,361 | 0 | 7,330 | 0 |
| Destination, 5 of 5 | 30,726; 31,264 | 0 | 0 | 0 |

No ID executed twice, and no refused send executed. The destination's restore left 11,920 and 11,790 outcomes unknown. At 4432153 its
archive lacked 25 of 87 sampled executions, and the archiver exited 30 times; afterwards 0 of 86, without an exit.

## Faults found

| Fault | Fix | Test |
|---|---|---|
| `status ID` of a lost message was `unknown_message` even if it had executed | The status has the destination's decision. A destination reports no outcome, instead of an unknown one, for a sequence that it only closed | `TestRolledBackLedgerStopsUntilItIsRestored`, `TestClientAcrossRestores` |
| A lost message that was in flight or deferred executed after that status, and after later messages of its channel | A destination refuses attempts of a source's earlier incarnation. Kept messages in flight now need a resend | `TestLostMessageDoesNotExecuteAfterTheRestore` |
| A block made during the wait for witnesses counted as service, so the next leader did not wait, and executed messages again (simulator seed 32) | Such a block has a flag, counts for nothing, and runs no timer, deferred message or callback | `TestLeaderChangeDuringTheWaitForWitnessesDoesNotEndIt` |
| A restarted archiver skipped the records that reused lost indices, and moved the cursor past them | A subdirectory per incarnation | `TestRolledBackLedgerStopsUntilItIsRestored` |
| Repaying a lost loan released the collateral of a new position with the same name | After a restore, a release waits for the position's outcome | `TestReleaseOfALostLoanLeavesANewPositionWithItsName` |
| The `resolve` that reached its transaction's work limit settled, and its callback failed for good | The callback has a handler's whole budget | `TestResolutionAtTheTransactionsWorkLimitKeepsItsCallback` |
| An SDK's retransmission of a producer's first transaction ran again | `valid_until` dates it | `TestFirstTransactionOfALostProducerDoesNotRunAgain` |
| A client's ordered channel skipped its lost messages | It closes if the backup has its record | `TestRestoreClosesAClientsActiveChannelUntilItIsDeleted` |
| A sender took a restored source's verdict after the digest was pruned | `outcome_unknown` | `TestSourceProvesAnOutcomeAfterItsDigestIsPruned` |
| A deferral notice hid the outcome in the same acknowledgement, until a retry | A decision removes the notice | `TestOutcomeSettlesInTheAcknowledgementThatWouldReportItsDeferral` |
| `health` called the acknowledgement of a lost stream a forgery, and advised a revocation | It is ignored | `TestAcknowledgementOfALostStreamIsNoForgery` |

`ledger losses` has no row for a stream that only lost blocks opened, and now says so. Step 4 of the manual waited for words that only
`health --json` prints.

A wrong guess: that a jump of the watermark by `stream advance` prunes every digest. A release counts records, so the test passed and was dropped.

## A status by ID while the source is down

| Option | Verdict |
|---|---|
| The destination's verdict, as 2c549c8 | False after a forgery or an undetected rollback. The destination cannot tell if the genuine message never left its source |
| `unavailable` | True, but a program that polls gets a new error, and no proof |
| `pending` with `outcome_unknown` and the decision in `unconfirmed`; the destination's proof | Chosen. Released programs know that state, and a proof names its digest |

## Limits that remain

- An idempotency key that only a lost block had saves a second message. The restored ledger cannot tell it from a new key. Refusing all keys for
  24 hours is an outage. Matching keys at destinations needs a header field and a lookup per keyed message, and does not cover calls.
- A channel that was idle in the backup continues without its lost messages, because no ledger keeps a record of idle channels.
- After a rollback that is never detected, a sender can get another message's verdict once both digests are pruned.
- A raw client that signs with more than an hour's validity can still repeat a first transaction.
- By reading: `governance` reuses ranks after a restore, so a destination can ignore an action whose rank a lost proposal exceeded.

## Checked without a finding

By reading: a hub can repeat genuine attempts, acknowledgements and deferral notices, which costs time but makes no outcome unknown or conflicting.
Ordinary faults release no digest or result above the source's watermark, and give no checkpoint that a ledger lacks. The upgrade's unbound
sets, channel records and carried-over acknowledgements gave no counterexample. `models/binding.pml` has 1,238 states without a violation, and
Spin refutes each of its four variants that lack a rule.

## Replaced tests

The diff from 2c549c8 of the tests of `client`, `apps`, `apptest`, `internal/gateway`, `internal/linkquery` and of both checkers had four weaker checks, now restored:

- The audit accepted a settlement without a decision once the outcome had been unknown, even without a resolution.
- The destination's limit on channels of rules version 1 had lost its test, and still exists.
- `TestUnacceptedProfileNeitherExecutesNorFails` forged only an acknowledgement of version 1, which cannot fail a new message. It now tries a
  matching, a conflicting and an unbound one.
- `FuzzTransactions` had no seed with the new acknowledgement.

## Not covered

Several hosts, the reference load, a restore from a backup of 2c549c8, forced recovery, and the cost of the incarnation check, which is
one map lookup per message on its destination.

# Review of the tests that changed with scoped writes, the archive's comparisons and lending 3

A model reviewer, who wrote none of those changes, read their changed and removed tests. The reviewer's own edits have had no second reader.

## Weakened, and restored

| Test | Loss | Now |
|---|---|---|
| The date tests of `internal/gateway` | They run at rules version 3, so nothing checked under version 4 that a transaction from before the restore stays refused. It did not | `TestReconciliationDoesNotAdmitATransactionThatWasSignedBeforeTheRestore` |
| `TestShortWriteLeavesNoIncompleteFrame` | Its successors build the incomplete frame by hand, so no test had a failed write | `TestShortWriteIsNoDefectAndEndsTheWriter` |
| `TestLostRecordsOfAnEarlierIncarnationAreAGap` | Deleted. Its successor matched only "has no segment", and no range | Restored on the new fixture |
| `TestLateFailureOfALiquidationRefundsNoRepayment` | Pinned to lending 2 | `TestLateFailureOfARefundedPaymentDisputesItsSuccessorOnlyOnce` runs version 3, in both orders |

## As strict

| Change | Reason |
|---|---|
| The scripts `old-disk-after-restore` and `replace-keeps-old-disk` | Each differs by one `reconcile --keys` before its first key. Both pass |
| `TestRestoredLedgerRefusesLostKeysAndChannels`, `restore.ts` | They keep every refusal, and the first adds two |
| The two scripts about clock steps after a restore | Their successors have the same steps, in virtual time |
| `resend.ts` | The SDK no longer signs with the local clock, so the mock has moved. The assertions are unchanged |
| The CLI's test of key replacement | It now has `no_path` as the refusal without a second try. The second try after `invalid_argument` follows a refusal that had no effect |
| The archive's tests of common prefixes, start files and fork markers | Each input has a case in `gap_test.go` or is in the range of its property test. The expected ranges are less exact by design |
| `backup_history_test.go`, `TestGapExcludesTheRecordsOfASavedTail` | The first tested a removed field. The copier's test expects the ranges of the second |
| The script `undone-rollback-causes-false-gap` | `TestUndoneRollbackCausesNoGapAfterALaterRestore` has its steps, and also requires the archiver's error |

## Still weaker

- The script with a client whose clock is behind ran both SDKs on real processes. `scope.ts` does so for TypeScript, but the Go test uses a fake ledger.
- `health` no longer has a test, or a finding, for a restore under rules version 3 whose block time is behind its clocks.

## Mutations

- `scope.ts` fails if a generated key is signed with the current incarnation.
- In lending 3, either of the guards `loan.State == LoanDisputed` and `release.IsRepayment` in `settleRelease` can be removed without a failure, because they overlap. A test fails without both.

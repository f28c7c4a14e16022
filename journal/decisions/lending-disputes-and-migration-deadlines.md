# Disputed payments, and blocks that a migration requests

## Lending 3

**Problem.** Lending 1 stored no recipient of released collateral. If a restore loses the payment, a new one is right to keep if its recipient is the same, and right to refund
otherwise. Version 2 guessed by the kind of payment, and was wrong in 2 of the 4 combinations.

**Decision.** The ledgers lack the fact, so the loan becomes `disputed` and an administrator calls `refund` or `keep`. A release now marks a new repayment as it marked a new
liquidation, so a repeated release of a payment that version 1 took stays idempotent. `TestNewPaymentForCollateralThatVersion1ReleasedIsDisputed` has all 4 combinations.

**Rejected by argument.** An escrow account: the payment is in the pool from the call on, and may be lent before the release fails, so moving it could fail just as the refund
can. It would also add a term to the documented equation of `totals`.

## Governance 4

**Problem.** Proposals of versions 1 and 2 requested no block, so an idle ledger's query time never passed their deadline.

| Option | Verdict, by argument |
|---|---|
| Derive the state from the replica's clock at the query | Wrong: a block from before the deadline may not be final yet, so a proposal could read `rejected` and then `passed`. A wrong clock does the same |
| Make each query wait for a new block | Right, but every read would cost a commit and the finality delay |
| A handler that runs at the activation | One handler's budget bounds the state that it can scan |
| A further argument of `MigrateFunc` | Breaks every existing migration |
| `Version.GetDeadline` for each migrated key | Chosen. It shares the migration's steps and failure handling |

**Cost.** The upgrade to version 4 copies governance's state once, in the background.

## A restore to a backup with lending 1

**Problem.** An application advanced one version at the end of each block, starting in the block after the revision. A ledger that was restored to a backup with version 1 thus served
one block with version 1 and one with version 2. On real processes, a repayment that waited for the ledger's start ran in the second, and was kept although the collateral was gone.

**Decision.** Under rules version 4, the block that installs a revision also passes every version that has no migration. Refusing calls until an upgrade ends would also cover
migrations, but would stop an application for as long as its migration takes, and lending has none.

# One client reads an outcome, and another then reads that it is unknown

**Found by** the [check of the promises](promises.md).

**Symptom.** While the destination is down, a status is `pending` with `outcome_unknown`, although another client has read `executed`.

**Cause.** From the decision until a relayer takes the acknowledgement, only the destination has the outcome.

**Not fixed.** If the destination stops just before the decision or just after it, every other ledger is in the same state. No reader can tell the two apart,
so any verdict would be wrong in one of them. Withholding each outcome until the source has settled it would make statuses and proofs depend on the
source and the return path, and would report an executed message as pending. The answer is not wrong as it is: it says that the outcome is unknown.
The explorer now shows that too.

**Test.** `TestKnownIssueOutcomeIsUnknownToAnotherClientWhileTheDestinationIsDown`, which fails if the mark is missing.

# One client reads an outcome, and another then reads that it is unknown

**Found by** the [check of the promises](../../reviews/promises.md).

**Symptom.** While the destination is down, a status is `pending` with `outcome_unknown`, although another client has read `executed`.

**Cause.** From the decision until a relayer takes the acknowledgement, only the destination has the outcome.

**Why no reader can fix it.** Take two runs in which nothing from the destination reaches another ledger. In one it decides, answers a client and stops. In the other it stops before
the decision, and the message later expires. A second client gets the same answers in both, so any verdict is wrong in one of them. That leaves three designs:

| Design | Result |
|---|---|
| The second read fails, or waits | It has the same knowledge as `outcome_unknown`, and loses the trace of each message to a stopped ledger |
| The first client stores the outcome at the source before it returns it | A reader may not write, and a status by digest would need the source |
| The destination withholds an outcome until the source has it | The inbox, application queries, events and the handler's own messages show an execution too. All would wait for every source, so one dead ledger would stop the reads of the others. And with both ends down, the second read still has no answer |

**Not fixed,** by that argument; none of the three was built. No answer is wrong: `outcome_unknown` says that the message may be decided, and two clients never get different verdicts.
The explorer shows that too. A program that reads only `pending` is misled.

**Test.** `TestOutcomeIsUnknownToAnotherClientWhileTheDestinationIsDown`, which fails if the mark is missing.

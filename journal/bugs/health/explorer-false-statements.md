# False statements in `status` and the explorer

**Found by** model testers (the explorer), on ea271bc.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A waiting cancellation had receipts | The hops were those of the attempt that the destination held | They are the latest attempt's | `TestCancellationDoesNotShowTheHopsOfTheDelivery` |
| Passed hops behind a stopped ledger read "Not started" | The trace ended there | They are `unknown`. A later closed link is the blocker if it has accepted nothing since the last known hop; TypeScript only names it in the reason | `TestPausedLinkBehindAStoppedLedgerIsTheBlocker` |
| A hop had the window of a newer link | Links were found by their ends | By their ID | `TestHopHasTheWindowOfItsOwnLink` |
| A channel's name became a time | Every reason's numbers and hashes were reformatted | Only a refusal's are, and never inside quotes | `TestBrowser` |
| The list said "on time" for a message behind its predecessor | It did not ask the destination | It asks, for up to 100 ordered messages a page | `TestListNamesThePredecessor` |
| A mismatch showed two equal digests | Both were cut to six characters | A verification shows them whole, and abbreviations extend to the difference | `TestBrowser` |
| A valid proof did not show its digest | The response lacked it | It has it | `TestBrowser` |
| The counts of refusals were too low, and a code was not found | Rows were counted, and codes not searched | Repeats are counted, and codes searched | `TestRefusalsAreFoundByCodeAndCountedWithTheirRepeats` |
| "No channel is stalled or closed" with the source down | Only the selected ledger could be missing | Every ledger can | `TestBrowser` |
| An unknown outcome read "pending, late" | The page ignored `outcome_unknown` | It shows it | `TestBrowser` |
| A restored ledger listed its lost decisions | A restore was detected by a lower log index, but it raises them | The incarnations are compared | `TestExecutionThatARestoreLostHasAnUnknownOutcome` |
| "Late since" moved with each retry | It was the latest attempt's time | It is the first attempt's, on the same path | `TestRetryDoesNotMoveTheStartOfALateRelay` |
| A hop on a paused link counted down | A hop had no such state | `blocked` | `TestHopHasTheWindowOfItsOwnLink` |
| "No problems found" beside "5 of 6" | The diagnosis was older than the overview | The page says "Checking…" until they agree | `TestFrontPageWaitsForTheDiagnosisOfAnUnreachableLedger` |

**Cost.** Up to 100 more reads for a page of ordered messages.

## A withheld first attempt

`TestBrowser` failed once: a message that was cancelled right after `link resume` ended as `cancelled`, although its page had counted down to the delivery. The source still took the link for stopped, and had withheld the first attempt.
The verdict was right, and the page was not. The source reported `withheld` only while there was no later attempt, and stored no record that the first one was never sent. It [now does](../../reviews/promise-check-overload.md).
The browser case is about a delivery that is under way, so it now runs before the link's first fault, with the same assertions.
It stays there: a withheld message that is cancelled rightly has no countdown and does not execute.

With that record alone, the unsent attempt was still listed, and the explorer said "The message was sent over" its path. The source now omits it once a later one exists, and `saved_at` replaces its time as the message's age.
An empty list for a message that is still withheld was rejected for the API: `hopgate messages` of 635ed7f indexes the first attempt, and would panic during an outage. The API keeps the planned attempt beside `withheld`, and the Go SDK omits it.

## What remained of withheld messages

| False statement | Cause | Fix |
|---|---|---|
| An "expected by" time | The source added the floor to the time of an attempt that it had not made | The API omits it |
| 635ed7f's SDK showed passed hops | It traced the planned attempt's height to a batch without the message | The API omits the height. That SDK then says that the message is at its source and waits for a retry, and guesses that the attempt was dropped |
| For 2 s after a `retry`, the message only waited for finality | Clients take the fault from the first attempt, which is not listed if it was never sent | `stopped_link` has the source's report, and the client asks that link's receiver for the cause. A withheld message is no longer traced |
| After a cancellation, "a delivery that arrives before it still executes the message" | The text assumed a delivery | It is conditional. The source does not record whether a delivery was sent between an unsent first attempt and the cancellation |

Listing the planned attempt for the trace lost: an idle link has no batch at or after its height, which reads as a late relay.

`health` also named `apply` for throttled disks, where the stages showed `commit`. A leader's apply delay includes the wait for the commit, so both queues were equally late, and the last one won.
Sources now name `commit` if its delay is at least 7/8 of the other. Removing the commit's part from the measurement would have changed the limits, and was not tried.

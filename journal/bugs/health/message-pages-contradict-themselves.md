# A message's page contradicted itself, or advised what cannot work

**Found by** a model tester (the explorer), on 54749450.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| "None has been sent" beside "Hop 1: In progress" | The first hop that was not passed was always the current one | A withheld message has no current hop | `TestBrowser`: a withheld message has no hop in progress |
| "verified at beta" above hops that are "Not started" | The reason was that of the attempt that had arrived, and the hops those of a later retry | The delivery that has arrived gives the hops, in `status` too. A cancellation keeps its own | `TestHopsOfAMessageAtItsDestinationAreThoseOfTheAttemptThatArrived` |
| The list said "unknown whether the message has passed" a stopped hub, of an executed message | A list asked the destination only about ordered messages | It also asks when a trace ends at a silent intermediate ledger, in `messages` too | `TestListNamesTheDecisionBehindAnUnreachableLedger` |
| A retirement's cancellation was an "Expiry request", with the advice to send again | A retirement uses expire attempts before the deadline | Both name the retirement | `TestCancellationByARetirementAdvisesNoResendThere`; `TestBrowser`: the pages of a retired ledger |
| "`hopgate up` starts it" of a retired ledger, and a link to problems that do not exist | The SDK's error ignored the phase | It names the retirement and `up NAME` | `TestStoppedRetiredLedgerIsReportedAsRetired`; the same browser case |
| A mistyped digest gave "this one did not execute … send it again" | The advice assumed that the digest was right | It says that the digest is not the decided message's, and to check it first | `TestConflictAdviceNamesAWrongDigest` |
| A sorted list said "newest first"; an invalid ID was requested every second | – | The note is hidden; status 400 ends the polling | `TestBrowser`: a sorted list names no other order |

A mistyped digest keeps the verdict `id_conflict`. No ledger can tell it from the digest of a message that the source has lost in a rollback, for which that verdict is promised.

The filter "Outcome unknown" selects the messages that need `resolve`, and is now called "Needs resolution". The refusals' page now says which codes are sampled.

**Cost.** A list makes up to one more read per message behind a silent ledger, within its bound of traces per page. Messages beyond that bound keep the earlier text.

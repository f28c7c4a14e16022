# A resolution turned an application error into a success

**Found by** a model tester, on ea271bc.

**Symptom.** A lender refused a loan with an application error. The borrower's ledger was restored to before the acknowledgement, and the message needed a
resolution. `status` said `executed`. After `resolve --as executed`, the callback took the loan as granted and did not refund the collateral.

**Cause.** The state `executed` includes an application error, but `resolve` could only give the verdict `executed`. Nothing compared the administrator's
verdict with the decision in the destination's history.

**Fix.** `resolve` takes `--as application_error`. `Client.Resolve` reads the destination's decision for the source's digest, refuses a verdict or a result that
contradicts it, and supplies its result. It does not replace a verdict silently.

**Not fixed.** The source cannot make this check, so a `Resolve` operation that is submitted without the SDK is taken at its word. The status then shows both verdicts.
The source has the same state whether or not the destination's history retains the decision, so a check needs new evidence that the destination certifies, and a new operation to carry it.
Only an administrator can submit one, and the programs of ea271bc submit it without evidence.

**Test.** `TestResolutionAgreesWithTheDecisionOfTheDestination`. `TestKnownIssueRawResolutionContradictsTheDestination` is an expected failure.

**Cost.** Two reads per resolution, and none is possible while the destination does not answer.

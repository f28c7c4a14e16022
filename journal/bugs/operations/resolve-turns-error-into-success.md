# A resolution turned an application error into a success

**Found by** a model tester, on ea271bc.

**Symptom.** A lender refused a loan with an application error. The borrower's ledger was restored to before the acknowledgement, and the message needed a
resolution. `status` said `executed`. After `resolve --as executed`, the callback took the loan as granted and did not refund the collateral.

**Cause.** The state `executed` includes an application error, but `resolve` could only give the verdict `executed`. Nothing compared the administrator's
verdict with the decision in the destination's history.

**Fix.** `resolve` takes `--as application_error`. `Client.Resolve` reads the destination's decision for the source's digest, refuses a verdict or a result that
contradicts it, and supplies its result. It does not replace a verdict silently.

The source's leader [repeats the check](raw-resolution-contradicts-destination.md) for other programs.

**Test.** `TestResolutionAgreesWithTheDecisionOfTheDestination`.

**Cost.** Two reads per resolution, and none is possible while the destination does not answer.

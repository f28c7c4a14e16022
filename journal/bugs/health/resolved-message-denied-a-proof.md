# A resolved message had "no proof" while its destination was down

**Found by** a model tester, as a lead about the explorer.

**Symptom.** `proof` said that no ledger can prove the message, although its destination had the decision. By reading, the explorer and the TypeScript SDK did the same.

**Cause.** The SDKs fell back to the source, which knows only the administrator's verdict.

**Fix.** Both SDKs report the destination's outage for a resolved message, and the explorer shows that error.

**Tests.** `TestResolutionAgreesWithTheDecisionOfTheDestination`, `TestBrowser` and `TestStatusAcrossRestores`.

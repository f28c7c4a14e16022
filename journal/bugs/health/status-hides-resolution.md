# A status hid that a message needed a resolution, or had one

**Found by** a model tester, on ea271bc.

**Symptom.** If the destination's history had the decision, the status showed it alone, both while the source waited for `resolve` and after a
resolution with another verdict.

**Cause.** Both SDKs ignored the source once the destination had a decision for the digest. The Go client's cache of verdicts also dropped `resolved`.

**Fix.** The status keeps the destination's verdict, and adds `needs_resolution`, or `resolved` and `resolved_verdict`. Waiting for the source in every status
would delay each one during its outage. The destination therefore marks a decision as `released` if it can no longer acknowledge it, and only then does a
status by digest wait for the source.

**Tests.** `TestResolutionAgreesWithTheDecisionOfTheDestination`, `TestStatusAcrossRestores`.

**Cost.** While the source is down, the status of a released decision waits for up to 3 s, and lacks the resolution. A replica of ea271bc sets no mark.

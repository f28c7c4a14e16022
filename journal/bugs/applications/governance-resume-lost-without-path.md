# Governance lost its automatic resume while no path led home

**Found by** a model tester (message delivery), in the fix for deferred-vote-reverses-proposal.

**Symptom.** A deciding vote settled while its link was being replaced, and the passed proposal never executed. The tester also saw a call's unpaired
surrogate accepted.

**Cause.** The callback's send failed with `no_path`, which does not defer.

**Fix.** It defers now. Lending 2 and governance 3 refuse unpaired surrogates.

**Tests.** `TestResumeRequestWaitsForAPath`, `TestKeysThatTheMethodWouldIgnoreAreRefused`.

**Cost.** None.

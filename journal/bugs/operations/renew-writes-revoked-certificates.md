# `certificate renew` wrote revoked certificates without the revision files

**Found by** a model tester (operator tools), on ea271bc.

**Symptom.** Without `DIR/revisions`, `renew` replaced valid certificates with generation 0.

**Cause.** It took the generations from the saved revisions alone.

**Fix.** It first fetches the revisions from the ledgers that answer, and never lowers a stored generation. It still works while none answers, as when
certificates have expired.

**Tests.** `TestRenewalNeverLowersAGeneration`.

**Cost.** It waits up to 5 s for silent ledgers.

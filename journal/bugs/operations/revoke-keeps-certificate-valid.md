# A revocation missed the certificate of a killed one

**Found by** a model tester (operator tools), on ea271bc.

**Symptom.** After a killed `certificate revoke`, a second one succeeded, and the certificate from before it still got HTTP 200.

**Cause.** The killed command had installed generation 1 without a revision, and the second one required generation 1.

**Fix.** The new generation is one above both the record's and the stored certificate's, also in `replica replace`.

Certificates are still installed before the commit. Installed after it, a kill would leave a sequencer whose majority is revoked, and from which
`registry resume` could not learn that.

**Tests.** `TestRevocationEndsTheCertificateOfAnInterruptedOne`.

**Cost.** None.

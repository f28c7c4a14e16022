# A replaced authority issued certificates

**Found by** a model tester (operator tools), on ea271bc.

**Symptom.** After `DIR/operator` was restored from before `rotate-authority`, `certificate renew` exited 0 and no certificate worked.

**Cause.** Nothing compared the stored authority with the manifest's.

**Fix.** `LoadAuthority`, which every issuing command uses, does. `rotate-authority` asks for a new backup.

**Tests.** `TestReplacedAuthorityIssuesNothing`.

**Cost.** None.

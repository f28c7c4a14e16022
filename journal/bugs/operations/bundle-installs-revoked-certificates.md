# An old copy of the operator's directory bundled revoked certificates

**Found by** a model tester (several hosts), on ea271bc.

**Symptom.** A key rotation from such a copy overwrote two valid certificates on their hosts, and a ledger lost its quorum at the next restart.

**Cause.** `bundle` copied `processes/` without comparing it with the registry.

**Fix.** `bundle`, `certificate renew` and every change catch up with the ledgers, and then reissue each process's certificate that is below its
record's generation. `bundle` refuses one that it cannot reissue. An old copy that reaches no ledger cannot know of the revocation.

**Tests.** `TestBundleOfAnOldDirectoryHasValidCertificates`.

**Cost.** None.

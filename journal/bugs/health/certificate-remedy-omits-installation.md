# The remedy for a certificate did not install it

**Found by** a model tester (the operator's tools), by reading.

**Symptom.** On several hosts, the printed `certificate renew` changed only the operator's directory.

**Cause.** The remedy was written for one machine.

**Fix.** The remedies of `certificate_expired`, `certificate_expiring` and `certificate_invalid` include the bundle and the copy.

**Test.** `TestCertificateRemediesIncludeTheInstallation`.

# `health` reported a revoked certificate as a partition

**Found by** a model tester (operator tools), on ea271bc.

**Symptom.** After `certificate revoke`, and before the new certificate was installed, the remedy was to repair the firewall.

**Cause.** The probe saw the certificate, and looked only at its expiry.

**Fix.** It records the identity, and `health` compares its generation with the registry's. Such a process is an outage, and no end of a partition.

**Tests.** `TestRevokedCertificateIsNoPartition`, and a case of `TestDiagnose`.

**Cost.** None.

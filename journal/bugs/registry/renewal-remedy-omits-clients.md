# The clients' certificates expired after the renewals that `health` advised

**Found by** a model tester (operator's tools), on real processes.

**Symptom.** All certificates were about to expire, as two years after `init`. Each remedy of `health` named only processes or `operator-tool`. After them `health --strict` was clean, and then every client was refused.

**Cause.** `health` learned expiries from its probes, which reach no client and no retired replica.

**Fix.** It also reads the certificates of the directory's unrevoked clients and, in the operator's directory, of the retired replicas. In a client's bundle it therefore warns until that bundle is replaced.
Advising `certificate renew` without names was rejected: one process's invalid file would then renew everything, and a client that was renewed at another time would still get no warning.

**Test.** `TestHealthReportsExpiringCertificatesOfClientsAndRetiredReplicas`.

**Cost.** One file read per client in each run. `health --strict` fails for an unused client whose certificate expires, until it is renewed or revoked.

# `health` missed a certificate file that its process could not load

**Found by** a model reviewer (operations-review.md).

**Symptom.** A process keeps its last valid certificate if the file is replaced with an expired or damaged one. `health` passed, and the next start failed.

**Cause.** `health` saw only the certificate in use.

**Fix.** The process report has the error of loading the file, and `health` reports `certificate_invalid`.

**Tests.** `TestExpiredCertificateFileIsReportedBeforeARestart`.

**Cost.** None.

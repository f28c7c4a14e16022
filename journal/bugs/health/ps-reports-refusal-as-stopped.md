# `ps` listed replicas that refused it as stopped

**Found by** a model tester (operator tools), on d6840f4.

**Symptom.** From a rotated client's old bundle, `ps` exited 0 and listed 12 running replicas as stopped.

**Cause.** It discarded the probe's error.

**Fix.** Only a refused connection is `stopped`. A refused certificate is `unauthorized`, and a probe without an answer `unreachable`. `ps` exits 1
with the refusal if no replica reports its state.

**Tests.** `TestListReportsARefusedCertificate`.

**Cost.** None.

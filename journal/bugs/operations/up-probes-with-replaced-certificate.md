# `up` on a returning host probed with the replaced replica's certificate

**Found by** a review of the fix for a returning host's replaced replica.

**Symptom.** If the replaced replica was the first process of its host, `up` exited 0 without naming it.

**Cause.** `up` selected its certificate before the host had the revision, and every peer refused the probes.

**Fix.** It selects another certificate once the directory's revisions revoke the first.

**Tests.** `TestUpOnAReturningHostProbesWithAValidCertificate`.

**Cost.** None.

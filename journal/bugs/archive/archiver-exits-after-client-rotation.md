# The archiver exited when its client was rotated

**Found by** a model tester (operator tools), on ea271bc.

**Symptom.** `archive --follow` exited with `unauthorized` after `client rotate admin`, although its directory had the new keys. The tester's script is lost; this is the
case that its name led to.

**Cause.** A client loads its signing key once, and the archiver took every refusal as permanent.

**Fix.** After `unauthorized` or `invalid_signature`, the archiver waits up to 10 s for a newer certificate in its directory, and then continues with a new client. It
also retries a ledger that refuses it and lacks a revision. `--take-over` is not repeated.

**Tests.** `TestFollowingArchiverOutlivesClientRotations`.

**Cost.** A following archiver whose client is revoked exits 10 s later.

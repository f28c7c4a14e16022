# `health` reported a ledger that refused its client as stuck

**Found by** a model tester (review of fixes).

**Symptom.** With its client at the connection limit, `health` said that no replica of a working ledger answered, called the ledger `stuck`, and
blamed the firewall. With a revoked client it also said `stuck`.

**Cause.** Every error of a read counted as an outage.

**Fix.** Such a ledger and its links have the status `unknown`, with the cause `overloaded` or `unauthorized`. The exit status stays 1. For an overloaded client,
a ledger most of whose replicas are silent is still `stuck`.

**Test.** `TestHealthOfAClientAtItsConnectionLimitIsUnknown`, on real processes.

**Cost.** A reader of `health --json` meets a fourth status.

# A cut between two leaders kept a restarted ledger down

**Found by** a model tester (the core under load).

**Symptom.** With only a neighbour's leader cut off from it, a restarted ledger served nothing until the cut ended. ea271bc served after its timeout
of 5 s, so this was a regression of the wait for every witness.

**Cause.** Only a leader asks, and only a leader answers, so the check needed their one connection.

**Fix.** After 2 s without a direct answer, the waiting leader also asks through the witness's followers, and after 6 s through its own. It uses the
envelopes of the agents' proxies. A suspended proxy could deliver an answer from before a rollback, so the answer returns a nonce with the asker's
start, term and time.

**Not covered.** A route that needs a follower of both ledgers, and a witness whose leader runs ea271bc. That release counts the proxied queries as
malformed frames.

**Tests.** All six cases of `TestWitnessAnswersThroughAProxy` fail without the fix, and each of `TestSuspendedProxyDeliversNoOutdatedAnswer` without its check of the nonce. On real processes the ledger served after 3 s, in one run.

**Cost.** While a witness is silent, up to three times as many queries. A follower keeps the connections that it opened as a proxy.

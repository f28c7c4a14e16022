# A ledger that was down during a change decided its backlog under the old registry

**Found by** a model tester (gateway), on ea271bc.

**Symptom.** An excluded sender's message executed, and the allowed sender's failed with `policy_refused`. Revoked attestors' evidence was accepted too.

**Cause.** Witnesses passed on only restores and the ledger's own key epochs. Relayers delivered batches at once, and revisions 2 s later.

**Fix.** A restarted leader installs every revision that its directory or a witness has before it serves. A relayer submits the revisions that it has before each batch, which covers a ledger that was only cut off.

**Tests.** `TestLedgerInstallsMissedRevisionsBeforeItDecides`. It still passed without the relayer's part, which `TestRelayerSubmitsItsRevisionsBeforeABatch` needs.

**Cost.** Such a start takes one more finality delay.

**Limit.** A ledger that kept running decides under its old registry until a relayer or the operator reaches it with the new one.

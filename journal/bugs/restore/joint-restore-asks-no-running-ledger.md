# A ledger that was restored with the sequencer asked no running ledger

**Found by** a model tester (restarts and restores).

**Symptom.** Without the documented copy of `DIR/revisions`, a joint restore granted a refunded loan. The tester once also saw such a ledger start its
previous incarnation a second time, after which a returning disk exited with different digests.

**Cause.** A starting replica asked the first other ledger and two neighbours, which were all being restored. The first ledger that is not restored
has the revision.

**Fix.** It asks the first two other ledgers and two neighbours.

If a restore includes all four, the ledger [truncates its log later](start-before-restore-keeps-uncommitted-block.md), when a witness passes the revision. Asking every ledger
would take about 110,000 handshakes at a restart of the reference network.

**Test.** `TestReplicaAsksTheLedgerThatOrdersARestoreWithTheSequencer`.

**Cost.** One more ledger is asked at each start.

# A leader's certificate could not be revoked

**Found by** a model tester (operator tools), on ea271bc.

**Symptom.** On several hosts, `certificate revoke` of the sequencer's leader failed, and so did every later change.

**Cause.** The command connected with the registry that already held the revocation, and so refused the only replica that takes transactions. The
leader of any other ledger was refused in the same way.

**Fix.** A proposal is sent with the committed registry. Revisions that move or revoke a replica are sent to its ledger with that ledger's own
registry; they are public, so a thief gains nothing. The ledger counts as having them only once a replica that the new registry accepts says so.

**Tests.** `TestRevocationOfALeadersCertificateReachesItsLedger`, `TestRevokedLeaderLosesItsLedger`.

**Cost.** One more read for each such ledger.

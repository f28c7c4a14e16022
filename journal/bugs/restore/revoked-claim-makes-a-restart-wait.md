# A forged claim made a restart wait after its revocation

**Found by** the script of [an earlier find](../security/claims-outlive-revocation.md).

**Symptom.** After forged claims, `profile revoke` and `link unfreeze`, the intact sender waited at its next restart until `ledger skip-witness`.

**Cause.** A regression of [counting the evidence of revoked keys](revocation-hides-a-lost-batch.md). Only a certified checkpoint of at least the
claim's height covered it, and the forger chose an unreachable height.

**Fix.** A witness ignores a claim of revoked keys once it retains a certified checkpoint of that incarnation with a later time. Block time never
decreases, so a true claim is then of an earlier block, and a rollback that loses it loses the certified block too. A waiting or stopped ledger certifies
nothing. A block that installs a revocation counts as observed, so relayers certify it for the witnesses of an idle ledger too.

**Failed attempts.** `TestLostClaimOfRevokedKeysPreventsService` shows a rolled-back ledger that serves under each.

- Ignoring every claim of revoked keys. Such a claim has delivered nothing, but can be the only evidence of a confirmed ID.
- Comparing only the retained claim's time. A forged claim with a great height and an early time displaces a true one. The retained claim therefore
  carries the latest time of those that it has displaced.

**Tests.** `TestForgedClaimOfRevokedKeysDoesNotDelayARestart` fails without the fix. The script passes on real processes, 1 run of 1.

**Cost.** One certificate per ledger and revocation. A true claim of revoked keys loses its force in two cases. In the first, the rolled-back ledger has
served already, as after a skip, and a second restart would have exposed it; the link's next claim or a higher certified checkpoint ended that chance
before too. In the second, found by reading, stolen validator keys have given the witness a postdated checkpoint of a height that the ledger has pruned.

**Still open.** The wait remains for a claim that is dated in the future or names another incarnation, and if the ledger stops serving before the witness
has the later checkpoint (`TestKnownIssueForgedClaimMakesARestartWait`). A true claim of a lost block looks the same then.

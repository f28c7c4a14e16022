# An optimistic link stayed stopped after its sender's restore

**Found by** the simulator, in the fix for claims-outlive-revocation.

**Symptom.** 87 messages never settled. One proposer had lied. The other was removed because the sender, which served after a rollback with a skipped
witness, certified another checkpoint at a height that it had claimed.

**Cause.** That fix made a restore reinstate nobody. A receiver cannot tell such an honest proposer from a liar.

**Fix.** A restore reinstates the proposers if all are removed. Safety rests on the watchers, which remove a liar again.

**Test.** `TestLinkStateUnderRulesV3`.

**Cost.** In that case a liar can fill its quota once more.

# Old claims could be replayed after an unfreeze

**Found by** a model's reading of 54749450. A unit test of the link's state confirmed it.

**Symptom.** After `link unfreeze`, the receiver accepted the claim transaction of a height that it had delivered long ago. Whoever had recorded 1,048,576 claims of each proposer
could fill both quotas without any key. No batch is then claimed, and only deliveries delete claims.

**Cause.** An unfreeze resets the delivered height, so that heights below a forged one can be claimed. That height was the only protection against replays, because a proposer's
generation changed only at its removal.

**Fix.** From rules version 5 on, the generation that a proposer signs also counts the link's unfreezes. Proposers read it from the receiver, as before.

**Rejected.** Raising the stored generation voids the standing claims, which costs a window at every unfreeze.

**Test.** `TestLinkStateUnderRulesV5`, three cases.

**Cost.** A claim that is in flight during an unfreeze is refused and signed again, and the proposers scan the outbox once.

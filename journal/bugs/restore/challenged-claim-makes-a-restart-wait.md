# A challenged claim kept a restarted ledger and its neighbours down

**Found by** a model tester (core): one false claim of a future height, which the watchers had challenged, and then a restart of three ledgers.

**Promises.** It breaks P44, "one watcher stops a false claim". A forged claim or batch from the outage itself breaks none: P176 and P277 exclude a stop, and allow a wait.

**Cause.** A witness lists its newest claim as evidence of a rollback. An idle sender has no later block, so it could not tell that claim from a true one of a lost block.

**Fix.** From rules version 5 on, the witness lists the time at which it last accepted a claim. The sender ignores the claim if its own state retains a checkpoint of that witness with a later time:
a true claim's block precedes the claim, and so that state. Both times are the witness's, so the clocks need not agree. A block with a challenge counts as observed, so relayers
bring such a checkpoint to an idle sender. Each restart records those checkpoints' times, so that the claim does not count for that outage later.

**Rejected.**

- Ignoring challenged claims. Watchers challenge a true claim too while its sender is down, and one dishonest watcher could hide a rollback.
- Comparing the claim's time with the sender's last block. The forger chooses the former, and a bound on it depends on both ledgers' clocks.
- The validators' certificate in each claim. That would also end the wait for a claim from the outage, but the receiver would verify what a light client does. Not built.

**First attempt.** Without the times in the restart's record, a postdated claim passed the first restart and blocked the second: 2 of 3 cases.

**Tests.** `TestChallengedClaimDoesNotDelayARestart` fails without the fix. `TestChallengedClaimHidesNoLostClaim` has a true claim behind the forged one.

**Cost.** At most one certificate per ledger and second while claims are challenged, and about 20 bytes per restart and optimistic link.

**Still open.** A claim or a batch that is forged during the outage, or within about 2 s before it (`TestKnownIssueForgedClaimMakesARestartWait`).

## Two faults of these fixes

- A model tester (ledgers and links) kept an intact ledger down at its second restart. A displaced false claim got the `LastAcceptedAt` of the genuine one that displaced it, and so counted for the first outage.
  It now gets that only from a claim that it hides. The tester's extension of `TestChallengedClaimDoesNotDelayARestart` shows it.
- An earlier tester's script, in which revoked keys had claimed heights with the time 1, failed at its restart. The ledger's first start counted as an outage from time 0, which has every such date.
  It no longer counts. `TestBackdatedClaimAfterTheFirstStartDoesNotOutlastItsRevocation` failed without that. A backdated claim within a minute after a real restart still needs `skip-witness`, also after its revocation, which 54749450 did not.

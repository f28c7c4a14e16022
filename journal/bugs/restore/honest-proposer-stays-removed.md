# Open: a restore leaves an honest proposer removed if another one is left

**Found by** the simulator: seed 17880 of f06f7ae4 failed `settlement_timeout`, with 26 messages unsettled after 324 s. The rule is the same in 4201d2d8 and 54749450.

**Cause.** Ledger a was rolled back and served. It certified height 559 again, which removed the proposer that had claimed the lost block 559 on a→b.
The restore reinstates proposers [only if none is left](restore-leaves-no-proposer.md). The seed then kept the other proposer down, so no acknowledgement reached b.
The manual names `link unfreeze` for this case, and the simulated operator does not apply it.

**Options**, none built.

| A restore reinstates | Against it |
|---|---|
| Every proposer | It undoes [the fix](../security/claims-outlive-revocation.md) that keeps a proven liar out until its key is replaced |
| One whose claim has an earlier time than the certified block | A liar chooses that time |
| One whose claim was posted before the certified block's time | A liar can claim a future height, and an honest claim can arrive late |

A sound distinction needs the validators' certificate of the lost block, which a claim does not carry.

**Test.** `TestKnownIssueRestoreLeavesAnHonestProposerRemoved`.

# Five known limits of the agents

All were admitted by earlier pages of this journal.

| Limit | Cause | Result | Test |
|---|---|---|---|
| A checkpoint that a proposer skipped while the standby was down cost a whole window | A starting proposer checked only the newest 128 batches | Fixed. It also reads the older ones, 256 per 2 s, which costs the sender those reads once per start | `TestRestartedProposerClaimsACheckpointThatAnotherSkipped` |
| The leader answered "missing" for a delivered claim | Its overlay had an older record of the link | Fixed. A status query also reads the final record | `TestLeaderNeverReportsADeliveredClaimAsMissing` |
| One query bisected the history 2,048 times | No bound but the number of heights | Fixed. After 16 searches, further old heights are answered as pruned, which a watcher challenges | `TestOneRequestSearchesTheHistoryForFewHeights` |
| A signer signs for up to 10 s after a revocation that it missed | Its lease | Harmless. It signs with the epoch that it knows, which `profile revoke` revokes in the same revision | `TestSignerThatMissedARevocationSignsOnlyWithRevokedKeys` |
| Shared watchers challenge nothing until they have their new keys | Their old keys are revoked | No batch has valid evidence meanwhile, and without heartbeats an idle link's windows stop. The watchers keep the claims, and challenge them once they have keys | `TestNoClaimMaturesWhileTheWatchersLackTheirNewKeys` |

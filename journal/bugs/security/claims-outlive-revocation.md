# Claims of revoked proposer keys kept a link blocked

Found by a model tester (evidence). The sibling about a sender's restore was found by reading.

**Symptom.** Stolen keys filled both proposers' quotas with unreached heights. After `profile revoke` and `link unfreeze`, genuine claims still got `backlog_full`.

**Cause.** Only deliveries and removals lowered a proposer's count, and an unreached height allows neither. The opposite mistake was nearby: a sender's restore
counted as an unfreeze, and so reinstated a proven liar whose key nobody had replaced.

**Fix.** Under rules version 3, a revoked epoch of the proposers increases every proposer's generation and clears its count. Watchers skip the older log entries, and each delivery
deletes up to 256 void claims. A sender's restore reinstates nobody.

**Tests.** `TestRevocationReleasesTheQuota`, `TestDeliveriesDeleteRevokedClaimsOfUnreachedHeights`, `TestLinkStateUnderRulesV3`, `TestGenuineClaimsAreRepeatedAfterARevocationOfTheProposers`.

**Cost.** A revocation delays the waiting batches on all links of that key set by up to one window, because a claim does not record its epoch. The activation of rules version 3 does the same once on a link whose
proposers have a revoked epoch, or whose receiver was ever restored. An honest proposer that an undetected rollback of the sender removed now needs `link unfreeze`.

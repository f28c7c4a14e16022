# Stolen keys make a genuine message execute after a forged predecessor

**Open.** Found by the simulator once it drew a small number of retained digests: seed 266 of that build, `wrong_execution`. It also occurs under rules version 4 with the real number.

**Steps.** With keys that the application's policy accepts, forge a message under the ID of a channel's next message, release its digest with a forged watermark, and deliver the
genuine successor in a forged attempt whose watermark covers the predecessor. The successor executes, and its source learns that. The predecessor's outcome is unknown.

**Cause.** Without a digest, the attempt's watermark vouches for the predecessor. The keys that forge the predecessor also forge that.

**Options.**

- Never believe a watermark. Under rules version 5 a fault-free run no longer needs it. But a digest can be missing after the upgrade, a source's restore or a theft, and the successor of a predecessor
  that did execute could then never execute (`TestSuccessorOfAnUnknownOutcomeFollowsTheResolution`). Rejected.
- Believe only later attempts. The attempt's number is forged as easily. Rejected.
- Never release a digest. The state would grow without bound. Rejected.

The same keys can execute any payload on that channel, so the trust model allows this. The seeds with a theft keep the real number of retained digests, and the check is unchanged.

**Test.** `TestKnownIssueStolenKeysExecuteASuccessorWithoutItsPredecessor`.

# A standby yielded to a primary that was too slow

**Found by** `TestStandbyTakesOverFromASlowPrimary`, on an optimistic link.

**Symptom.** Behind a primary that delivered three batches per second, messages kept waiting for seconds although the standby had taken over.

**Cause.** The standby yielded whenever the primary won one race. It distrusted the primary's notices after a second takeover, but not contention.

**Fix.** Contention counts as a notice (ce3ddf8).

**Wrong guess.** This was taken for the fix of `TestRelayerBacksOffWhenSubmissionsVanish` too, which had counted 101 submissions against its limit of 100. It counts 70 with and without it. That test is deterministic:
it counted 100 up to 4c743ac, 101 from there on, and 69 from 5b193bb, which lowered `lossWindow` from 16 to 12 among other changes.

**Tests.** `TestStandbyKeepsALinkAlthoughTheSlowPrimaryWinsRaces`.

**Cost.** Both relayers submit for up to a minute after such a primary has recovered.

# A restore dropped the last final block of its copies

**Found by** the simulator: seed 2168 at 53abedfc, the only failure of seeds 1 to 3,000. It has not been shown on real processes, and it is open.

**Symptom.** All four replicas of `b` return to copies whose logs end with the final block 341, at index 194. They start, wait as copies, and elect leaders. One disk is then corrupted and another replaced.
At the restore, the two remaining replicas truncate their logs to index 193, and the new incarnation has another block 341. The rollback itself had lost the blocks 342 to 419.

**Cause**, by reading. Those two replicas have a proven index of 193. A poll can prove one more entry from a majority's acknowledgements in that entry's term, but only until the group enters later terms.
A running group truncates to each member's own proven index. Whether a lost disk had proved index 194 was not examined.

**Effect.** The restore loses one more entry than its copies had. The new incarnation keeps IDs apart, and the seed shows no reused ID or second execution before that check fails.

**Avoiding it.** Sign the restore before the copies start, as the manual's procedure does. `ledger restore --from` installs an applied state, which has no unproven entry.

**Test.** `TestKnownIssueRestoreDropsTheLastBlockOfItsCopies` replays the seed. It needs a direct test.

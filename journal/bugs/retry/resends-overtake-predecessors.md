# At a full quota, resends overtook their predecessors, or missed the only path that was fast enough

**Found by.** The simulator's deadline phase: seeds 447, 678 and 1233 of its first builds.

**The check.** No seed could say when a path had worked, because its faults overlap at random. The phase has one flow and one kind of fault with a known end,
and gives each deadline a fixed spare time from then (docs/internals/simulator.md). Its first build failed 9 of seeds 1 to 200 under rules version 4,
and 5 of 1,300 with the fixes of the three reproduced bugs. Two of those five were mistakes of the check: a hub with an outbox of 4 KiB passes four messages per round trip, and a
full `early_bytes` costs a round whatever the fault. The check now allows for both.
A later run showed a third: the bound on settlement omitted the window of an alternate link that a policy had selected, and the documented wait of 15 s after a relapse.
With 6 s more to spare behind halted links, none of 500 seeds caught a deadline that is not inherited; now seed 75 does. The sampled proofs may be `pruned` once the smaller number of retained digests has passed.

**Symptom.** With `early_bytes` full, a channel whose messages had two paths or two timeouts advanced by a few messages per round trip, and expired 30 s after the fault.

**Causes.**

- A resend on the faster path arrived before its predecessor's, and was dropped again with all that followed.
- The search for predecessors that need a resend ended at a stored one, and at a dropped one that was pinned to another path.
- A message that could not arrive in time over the group's resend route was not resent, although the preferred path was only degraded and fast enough.

**Fix.** Under rules version 5 the search passes up to 64 stored predecessors, and a dropped one takes its own route (`retry/channel_order.go`). A resend takes its predecessor's path
if it would overtake it. Delaying it instead would add the difference of the floors at each change of path. `selectTimelyRoute` returns to the preferred path when only that meets a deadline.

**Not fixed.** A channel that alternates between paths that differ by more than a round trip, or that are both pinned, still advances slowly while the quota is full.

**Test.** `TestChannelOnTwoPathsRecoversAtAFullQuota`: 120 messages take 11 s and 118 resends, against 39 s and 645 under rules version 4.
`TestResendFollowsADroppedMessageBeforeAStoredPredecessor`, `TestLostMessageIsResentOverADegradedPathIfTheDetourIsTooSlow`.

**Cost.** A resend loads the stored predecessors that it passes.

A model tester (order) showed that the case of two pinned paths ends in expiries: with `early_bytes` of 200,000, about 400 of 4,000 messages executed in 60 s, as on 54749450. Delaying a resend by the difference of the floors is untried.
`TestKnownIssueAlternatingPinnedPathsExpireAtAFullQuota` shows it.

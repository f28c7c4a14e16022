# A source's new leader filled an overloaded queue again

**Found by** the known issue `NewLeaderFindsACongestionLimitAnew`. One overload of 16 × 2 cores had 218 handovers.

**Cause.** Only the leader had the limits. Its successor admitted the whole load until the queue was late enough for a new one.

**Options.** A field in the advertisements would flood every source's limits to the whole network. A logged report would change the replicated state for what is only a hint.

**Fix.** While it has limits, a leader sends them to its followers twice per second: the rate, the capacity, the reach, the baseline and the mean admitted rate. A follower that leads within 5 s continues them.
Earlier releases would count the frame as malformed, so it needs rules version 5.

**Tests.** `TestNewLeaderContinuesTheLimitOfAnOverloadedLink`, on a virtual network. `TestNewLeaderContinuesACongestionLimit`, on the model, has a p99 below 1.5 s instead of over 3 s.

**Cost.** One frame of about 20 bytes per limit to each follower, twice per second. Clients' debts of at most 250 ms are not handed over.

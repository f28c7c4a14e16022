# Channels in overflow groups were resent out of order

**Found by** a model tester (message delivery).

**Symptom.** With 100 ordered channels, three timeouts and `early_bytes` of 2 MB, one hub failure reduced 500 messages/s to about 50, until messages expired.

**Cause.** Beyond 128 groups, channels share one group per timeout class. The [ordered resend](channel-across-groups-stalls.md) exempted those, so most of
their resends were early, were dropped again and earned no tokens.

**Fix.** They advance their predecessors' resends too. No cycle of waits can form, because a predecessor has a lower sequence.

That left 40 channels with 500 kB broken: a group completed its resend, and its later messages were dropped while another group resent their successors.
A successor's resend now resumes the completed one where it ended, if drop notices arrive over that path.

**Failed attempts.** Not counting a timeout against the path while a group waits for another changed nothing (6,155 in flight after 45 s). Restarting the predecessor's
whole resend worked, but raised the retries of 100 channels from about 10,400 to 16,651. With at most one restart per round trip, it had no effect.

**Test.** `TestChannelsWithMixedTimeoutsRecoverFromAFailover`: 6,155 to 19,847 in flight after 45 s before, and 500 after, with 7,635 to 10,898 retries.

**Cost.** A resumed resend can repeat messages that the destination has stored, once each.

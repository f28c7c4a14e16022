# At a full quota, a partly pinned channel expired behind its own detour

**Found by.** The simulator: seed 12 failed `needless_expiry` on a build that differed only in the relayers' timing.

**Symptom.** With `early_bytes` full, an ordered message was refused `backlog_full` 8 times in 17 s and expired, although its path had worked again for all that time.

**Cause.** Losses had left the direct path degraded for its hold-down time. The channel's unpinned messages were therefore resent over a detour that is 3 s slower,
and its pinned ones over the direct path. A pinned resend cannot take its predecessor's path, so it [overtook](resends-overtake-predecessors.md) the predecessor and was dropped.
The messages behind it then arrived early too. The channel advanced by one or two changes of path per round trip of the detour.

**Options.** 60 messages in 6 s with a timeout of 25 s, `early_bytes` of 2 KiB and one lost attempt. One message in 2, 3, 5 or 10 is pinned, and the first, second or third is lost.
The times run from the first send until all have settled. A channel that is pinned throughout takes 8.7 s, and one without pins 20.6 s, with each option.

| Option | Time | Resends |
|---|---|---|
| Before | 25.4 to 30.2 s | 122 to 260 |
| An unpinned resend follows its predecessor onto a faster path. The first unsettled message still takes the detour | 8.7 to 32.4 s, once with 48 failures | 57 to 478 |
| A resend repeats the predecessors that it would overtake | 8.7 s | 84 to 110 |

Two more were not built. Delaying the pinned resend would block the other channels of its flight. Resending a dropped message over its last path would keep a channel on a path that still loses attempts.

**Fix.** Under rules version 5, a resend that cannot take its predecessor's path first repeats the predecessors that it may overtake over its own path, if they all may take it
(`retry/channel_order.go`). Their attempts on the detour still arrive, so they do not depend on the degraded path.

**Not fixed.** The search ends at 64 predecessors, and nothing is repeated then. A channel that is pinned to two paths in turn still has `TestKnownIssueAlternatingPinnedPathsExpireAtAFullQuota`.
The reverse case remains too, and had no attempt: if the pinned path is over a round trip slower, the unpinned resends do not follow it, and the pinned ones cannot be repeated.
Seed 1918 of 702a6d2a fails `needless_expiry` that way, with and without this fix. `TestKnownIssueChannelPartlyPinnedToASlowPathExpires` shows it.

**Test.** `TestPartlyPinnedChannelRecoversFromALossAtAFullQuota`, with a timeout of 20 s. Without the fix, 16 of 60 messages execute if one in 2 or 3 is pinned. Seed 12 of that build passes.

**Cost.** One more attempt of each overtaken predecessor, from the owner's budget of resends, also while the quota is not full.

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

**Test.** `TestPartlyPinnedChannelRecoversFromALossAtAFullQuota`, with a timeout of 20 s. Without the fix, 16 of 60 messages execute if one in 2 or 3 is pinned. Seed 12 of that build passes.

**Cost.** One more attempt of each overtaken predecessor, from the owner's budget of resends, also while the quota is not full.

## A pinned path that is much slower

**Found by** the simulator: seed 1918 of 702a6d2a failed `needless_expiry`. If the pinned path was over a round trip slower, the unpinned resends did not follow it, and the pinned ones could not be repeated.

**Fix.** A resend also follows a path of any floor if a predecessor that it would overtake may not take the faster one, since the channel waits for that path anyway.
The predecessor's attempt must be at most a round trip old, which bounds what following adds. Such a flight is exempt from the rule that moves attempts off a much slower path (`FollowsPredecessor`).

Executed messages of 60, and resends, with the same workload, a timeout of 60 s and no loss:

| Finality of the pinned hub | One pin in | Before | Following only | With `FollowsPredecessor` |
|---|---|---|---|---|
| 6 s | 2 | 31, 486 | 60, 104 | 60, 104 |
| 6 s | 3 | 30, 472 | 60, 106 | 60, 106 |
| 6 s | 10 | 60, 147 | 60, 48 | 60, 48 |
| 12 s | 2 | 5, 399 | 13, 481 | 60, 143 |
| 12 s | 3 | 14, 436 | 60, 575 | 60, 184 |
| 12 s | 10 | 60, 229 | 49, 512 | 60, 156 |

Without the mark, each check queued the followers again, up to five times in 4 s. `TestChannelPartlyPinnedToASlowPathExecutesAtAFullQuota` has these six cases, and seed 1918 passes.

**Two pinned paths in turn** stay open. No message may follow or be repeated there, so only timing could keep the order. Each link delivers in batches, so a batch of one path can hold only as many messages as the quota stores.
The source would have to interleave two links to within a block, without feedback. I did not build that.

## Resends behind a message that will be dropped

Seed 1918 failed again on another schedule, so following was only half of the fix. A drop parked only the dropped message and the channel's last one. A later resend then followed a predecessor that was still in transit behind the gap, and was dropped with it.
The channel advanced by about ten messages per round trip of the slow path.

**Fix.** The first drop of a run parks up to 256 later messages of its channel that are in transit (`ParkSuccessors`), so the next round resends them in order.
Parking at every drop would load those 256 messages once per notice.

With 100 messages, two timeouts, one pin in 3 or 7, a hub of 3.2 or 6 s, two rates, and a loss or none, all 16 cases executed before and after. Resends fell from 91–284 to 87–166, and the time until all had settled from 24–69 s to 17–44 s.
`TestDropOnAPartlyPinnedChannelCostsOneResendPerMessage` has two of them, which had 253 and 187 resends. Both schedules of seed 1918 pass.

## A regression: a chain of followers

A model tester (the fixes) pinned two of 48 messages to a link with a window of 45 s. With both fixes the channel ended 34 to 38 s after the last pinned message, against 2 s before them.
Each round's drop parked the pinned message in transit, so it was resent, and all later messages followed that new attempt.

| Option | Time after the last pin; resends with the hub of 6 s |
|---|---|
| Exempt a follower from the faster path only until its pinned predecessor arrives (`PinnedUntil`, in place of `FollowsPredecessor`) | 38.5 s: each new attempt moves that time. It is kept, because it bounds the exemption |
| Also park only successors that arrive before the next resend | 1.3 s; 231 |
| Also park none while the dropped message's predecessor is in transit | 38.5 s; 97 |
| **Also park none on a path that is over two round trips slower** | 1.3 s; 97 |

`TestResendsLeaveASlowPathOnceThePinnedMessagesHaveArrived` shows it. The tester's script and both schedules of seed 1918 pass.

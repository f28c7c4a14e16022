# An ordered channel with mixed send options recovered slowly

**Found by** the simulator (seeds 880, 1486 and 2778 of earlier versions).

**Symptom.** Seconds of virtual time to settle 600 messages of one channel with two timeouts after a hub's death, and the retries that it took:

| `early_bytes` | The timeout changes every | Other path | Before | After |
|---|---|---|---|---|
| 2 KiB | message | Fast | 10,686 s; 45,273 | 11 s; 725 |
| 2 KiB | message | 2-minute window | 486 left after 3 hours | 622 s; 867 |
| Default | 100 messages | 2-minute window | 873 s; 879 | 622 s; 947 |

**Cause.** The channel spans route groups. Each group resent its own messages in one run, so nearly all were early and overflowed a small quota. A group's probe
also got no answer while it waited for a predecessor in another group, so its resend began a round trip later.

**Failed attempt.** [Drop notices](../limits/early-quota-overflow-never-recovers.md) alone took the first row only to 1,082 s.

**Fix.** Under rules version 3, an acknowledged probe also counts for the owner's channel groups that probe the same path. A resend first advances the resend of
its message's predecessor, if that takes the same path (`channel_resend.go`).

**Tests.** `TestChannelAcrossGroupsIsResentInOrder`, `TestProbeThatWaitsForAnotherGroupCostsNoRoundTrip`.

**Cost.** A waiting probe's messages, and others that the destination has stored, can be resent once more. Groups whose policies force different paths still recover separately.

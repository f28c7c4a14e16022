# A relayer on a slow link uploaded large batches several times

Found by a model tester (limits). With 4 Mbit/s per relayer, a burst of 8 MB took 35 to 47 s, and 573 to 1,544 messages with a timeout of 30 s expired behind it.

**Cause.** The relayer's renewal waited behind its own upload. After 1.2 s of silence it searched for the leader, found it through a follower, and submitted everything again.
It also dropped published batches above its 4 MiB queue, and downloaded them again.

| Option | The burst took, s | Uploaded; downloaded by both relayers, MB, for 14 MB |
|---|---|---|
| None | 35 to 47 | 37 to 40; 42 to 44 |
| The agent allows more silence per byte that it has sent | Not built. A busy link would notice a hung leader after half a minute | |
| The leader confirms an upload after 32 KiB and 700 ms without a reply | 29.4 | 23.6; 29.9 |
| And a link keeps up to 8 MiB of published batches (chosen) | 25.1 | 14.8; 27.4 |

Each new row is one run, with no expiry. The confirmation is a `clientwire.Delay` with the ID 0, which agents of 54749450 take as a sign of life too.

**Test.** `TestRelayerOnASlowLinkUploadsLargeBatchesOnce`: 3.6 times the payloads without the confirmation. Its model of the link now also reports a frame's parts, as the transport does.

While the links were full, `health` also [reported a partition](../health/full-link-is-reported-as-a-partition.md).

# Apply a block when it is final

## Problem

Nothing from a block may be signed, relayed or reported before its block time plus the ledger's finality delay (400 ms to
12 s). If replicas apply a block as soon as Raft commits it, the applied state leads the final state by up to 300 blocks,
and every read (status, inbox, application queries, signing) must be served from an older version.

## Options

| Option | Cost | Risk |
|---|---|---|
| Apply at commit, keep versions of the state | A version per block for bitmaps, queues and application keys; a height filter in every read | Any read that forgets the filter reports too early |
| Apply at commit, and again at finality on a second copy | Twice the CPU and the state of the serial path | None |
| Apply at finality (chosen) | `Apply` is on the latency path; the leader needs a small view of what is not final | A relayer must not wait for finality to learn the cursor |

The first two were not built. The choice was made on the count of places that can be wrong, not on a measurement.

## Consequences

- One state exists and it is final. "Reported before final" cannot be written as a bug in the gateway; only the
  replica's timer can get it wrong.
- `Prepare` (decoding, hashing, signatures, the whole chain check) is a pure function of the block and the registry, so it
  runs on other threads inside the finality delay. If a revision takes effect in between, `Apply` prepares again; the
  signatures are then cached.
- The leader keeps, per link, the sequences that it admitted, and per producer the last sequence. That is what lets a relayer
  pipeline batches into a ledger with a 12 s delay, and what drops a repeat with one comparison.
- A challenge window may be shorter than the receiver's finality delay in tests. The leader therefore executes admitted
  claims on an overlay of the link's state. The overlay only decides admission; `Apply` checks the claim again.
- A timer that a block sets (an acknowledgement, a retry) is known only once that block is applied, so on an otherwise idle
  ledger it fires no earlier than one finality delay later.

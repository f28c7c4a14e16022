# A second verifier, and the TypeScript client

**Problem.** A specification with one implementation may only describe that implementation loosely. The TypeScript verifier was written from
docs/reference/specification.md without reading the Go verifier, and passed every test vector on its first run.

**What it found.** The binary rules had no gap. Every difference was in JSON, where `encoding/json` is lenient:

| Found by | Input | Go before | Now |
|---|---|---|---|
| Known | Repeated or differently cased key in a manifest or revision | Accepted | Refused |
| Reading Go afterwards | `between` with 3 elements, `null` for a scalar, negative `valid_until`, invalid UTF-8 | Accepted | Refused |
| Reading Go afterwards | A certificate's signatures split at other offsets | Not refused by J1 | `malformed` |
| Mutations, 5 of 10,000 | `null` for a base64 field of a proof | `broken_chain` or `invalid_revision` | `malformed` |
| Mutations, 2 of 10,000 | `challenge_window_ms` of 2^53 (another seed: -1) | `broken_chain` | `malformed` |

No mutation was accepted by one verifier and refused by the other. Bit flips in a revision only reach the operators' signature, so the generator also signs
edited revision bodies. It also makes signatures with small-order and non-canonical `R`, on which Ed25519 libraries differ. Seeds 1 to 4 agree.

**Client.** It uses unary `Submit` with JSON, and a pool of producers with one transaction in flight each. A new producer per send would be simpler, but
a ledger remembers at most 2^22 for a day. A pipelined `SubmitStream` as in the Go SDK was not built: one ordered channel is limited to one batch per finality delay.

**Figures.** Node.js 20, demo network, alpha (300 ms finality) to hub, 256-byte payloads, three runs of 3 s, on 32 shared cores with a load average of 26 to 39.

| Measurement | Result |
|---|---|
| Verify 4 hops, binary and JSON (median of 31) | 36.5 ms and 64.5 ms; the difference was not investigated and may be load |
| One send at a time | 3, 3, 3 messages/s |
| 1,000 single sends in flight | 1,917, 1,937, 1,957 messages/s |
| 16 batches of 1,000 in flight | 32,733, 29,715, 28,277 messages/s |

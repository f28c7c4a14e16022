# Ordered submission and failover in the SDK

## Problem

With a finality delay of 12 s and a transaction every 10 ms, a producer has 1,200 transactions in flight. The leader refuses a sequence
that is ahead, so they must arrive in order. The client must also tell a paused leader from one that only waits for finality, and must
never report an error for a saved message.

## Options

Only the chosen design was built; the others were rejected by reasoning.

| Option | Result |
|---|---|
| One unary request per transaction | HTTP/2 runs handlers concurrently, so requests are reordered. Silence for 12 s is normal, so a pause cannot be detected |
| HTTP/2 pings as the failure detector | They detect a paused process, but not a replica that is cut off from its quorum |
| One bidirectional stream with heartbeats (chosen) | Ordered. A submit stream's heartbeat says "I lead"; a follow stream's is sent only after a linearizable read |

- The stream's first message confirms leadership, and the client signs nothing before it. That costs a round trip per connection, and it
  makes "not saved" exact when no leader was ever reached.
- Each transmission has a tag, and each transaction counts its unrefused transmissions. A count above 0 at give-up is `ErrUnknownFate`.
- `overloaded` rewinds to the refused transaction on the same stream. Reconnecting would send the whole window again into an overloaded ledger.
- A transaction that is refused for good leaves its sequence unused, so none of its successors can be applied. They are queued again
  under a new producer ID.
- A follow stream reads the log inside the replica's block notification, but only while its client waits for data. That needs one
  goroutine handoff per block, and a slow client costs the replica nothing.

## Measurements

Single runs on a shared 32-core AMD EPYC machine, on loopback.

| Run | Result |
|---|---|
| `BenchmarkProducer`, 256 B, `-cpu 1`, the fake ledger's work included | 5.1 µs per message |
| `send --batch` of 300,000 lines of 256 B, demo network | 4.1 s (73,000 messages/s), 19 µs of CPU per line |
| Longest gap between results at 200 messages/s, leader paused with SIGSTOP | 1.34 s |
| The same, leader killed | 0.38 s |
| 450,000 lines at 30,000/s, finality 12 s, leader killed after 10 s | Dense IDs in line order; finished 12.3 s after the last line |

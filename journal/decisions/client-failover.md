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

## A planned handover

On small machines a handover added 200 to 800 ms to its ledger's sends. `experiments/client-failover` sends 3,000 messages/s on loopback, where the election takes 3 ms. So nearly all that remained was the client's:

| Part | Cost | Change |
|---|---|---|
| The leader refused held transactions when it stepped down, and knew no successor by then | A sleep of 10 ms, and a try of the next member | It refuses them when it asks for the campaign, and names the successor |
| A member that was elected and did not serve yet refused too | Further sleeps of 20 ms and more | For 500 ms after a change of the leader, a write waits up to 250 ms for the election |
| The refusal started the producer's own backoff | 20 ms | None after `not_leader` |
| The producer repeated every unanswered transaction first, and the ledger logged each again | About 140 ms with 12 s of finality, and callbacks one finality delay late | The former leader keeps the stream, and answers as its blocks become final. The producer continues on the successor |

The first three were measured only together. The fourth is the difference between the two finality delays. Old and new ran alternately, twice each, on a machine with a load of 60 to 90.

| Longest overhead, ms | Without a handover | After each handover | Latest callback |
|---|---|---|---|
| 500 ms of finality, ae6fc3b1 | 78; 79 | 119 to 149 | 583; 581 |
| Now | 84; 128 | 92 to 121 | 101; 265 |
| The old SDK with new replicas, one run | 84 | 145 to 150 | 587 |
| The new SDK with old replicas, one run | 87 | 93 to 147 | 637 |
| 12 s of finality, ae6fc3b1 | 107; 89 | 265 to 293 | 12,096; 12,081 |
| Now | 95; 95 | 94 to 115 | 292; 116 |

Order does not depend on the former leader: the successor refuses a sequence whose predecessor it lacks, and the producer then repeats all. It also repeats what the former leader has not answered by one `FailoverTimeout` after its finality.
The stream outlasts the leadership only on request, because a released SDK takes any heartbeat for "I lead". After a crash the producer still repeats everything first.

Not built: a push of the successor's name to quiet streams, which would save one round trip, and warm connections, which the revision poll keeps anyway.

## A slow replica

A stream left only a silent replica. Now a client times a linearizable read on each replica that carries one, every 700 ms. The read waits for the connection, the log and Apply, as the stream does, and needs no change of the protocol.

| Option | Result |
|---|---|
| Streams follow the leader | Not built. It adds their work to a leader that has just taken over, and is wrong if the path to the leader is the slow one |
| Each message has its time of finality | Not built. It needs a field in five responses, and a baseline from another replica anyway |
| Move after three lost races in a row | It missed a link that is full in bursts |
| Move if over a fifth of the races are lost | Chosen. It still finds that link late or not at all (`TestKnownIssueStreamStaysOnALinkThatIsFullInBursts`) |
| Start reads and streams on the leader that the first poll names | Two tests of revocation rely on a start at the first replica. Only writes use the poll's leader, so a first read still waits 500 ms for a first replica that is cut off |

| Fault on the stream's connection, 6 s of each 8 | Before: p50/p90/longest, ms | After |
|---|---|---|
| 100 ms of delay | 126/158/187; 127/157/180 | 39/125/188; 39/111/170 |
| Cut, at the leader | Up to 1,012 | Up to 577 |
| 2 Mbit/s, which the stream fills in bursts | 71/262/404; 72/300/433 | 74/267/424; 49/245/430 |

Packet loss was not measured. A TypeScript write is silent for the finality delay, so it waited that long for a leader that was cut off. Its client now asks the other replicas who leads.

# Reads at peak

`status` and `proof` must answer within 50 ms at p99. Four runs of `scripts/scenarios.sh reads` gave 48, 148, 272 and 3,222 ms for
`status`, and 25, 44, 114 and 1,232 ms for `proof`. In three of them the messages' overhead was 2.5 to 10 s, so reads were suspected of
blocking the replicas' event loops. The costs below were real, but nothing here shows that they add up to seconds.

## Work on the event loop

`go test ./internal/gateway -run NONE -bench Reads` (one run, memory store, blocks of 1,000 three-hop messages, 50,000 unsettled in one
stream) and `go test ./internal/storage -run NONE -bench ColdRecord -benchtime 3x` (three runs), on four EPYC cores at idle priority
with a load average of 40 to 117:

| Work | Before | After | Change |
|---|---|---|---|
| Status of an outcome | 3.4 ms | 0.4 µs | The loop only locates the history record. The handler's goroutine decodes it |
| Proof, without its certificate | 3.8 ms | 0.4 µs | The same, and it builds the Merkle tree |
| A committed log record of 64 KiB | p50 0.11 to 0.13 ms, p99 3.8 to 4.0 ms | p50 0.2 µs, p99 1.6 to 2.3 µs | `Queue.Locate` returns a function that reads the file on any goroutine |
| The explorer's 20 oldest unsettled messages | 1.4 ms | 35 µs | The client asked for 1,000. Its first page now has 20 |
| `FindArrival`, `GetSourceStatus`, `GetOverview` | not measured | 0.2, 0.7, 2.5 µs | The overview grows with the number of streams and links |

Committed events and history are dropped from the page cache, so each such read was a disk read on the loop. `GetLogBounds` read the
oldest record and discarded it, and a ledger's page in the explorer read up to 200 records. A commit may delete a file between `Locate` and
the read. The handler then repeats the read on the loop, where a corrupt file also raises the usual storage fault.

Changed without a measurement of its own:

- The explorer reads the newest 8 event records, and 40 or 200 only if they hold fewer than 20 decisions.
- Every client started on replica 0, which campaigns first and so usually leads. The explorer now sets `PreferFollowers`. It is not the
  default, because a follower's read barrier takes one more round trip, and a follower that does not sign first applies up to 300 ms of blocks.
- The searches for a decision and for an arrival bisected queues whose middle is on disk. They now search exponentially from the end.

## Round trips

On a saturated machine each hop between processes waits in a run queue, so the number of sequential hops decides the p99. Every request took
a client round trip and a ReadIndex round, and a pending status asked the ledgers of its path one after the other, because `FindArrival`
takes the height that the previous ledger returned. The changes:

- **One round for the path.** `ListArrivals` returns a link's newest 64 batches and needs no height. The client predicts the path with the
  router, asks all its ledgers together with both ends, and joins the lists. It waits only for those up to the message's location.
- **No barrier for a terminal answer.** An outcome or an accepted batch never changes, so any replica that has it and knows a leader serves it.
  That also served revoked clients, so it now takes `ReadByClock` ([design-review.md](../reviews/design-review.md)). The figures below are from before.
- **Hedges** for those reads, after the 90th percentile of the method's latency. A fixed delay would double the requests on a slow network.
- **A leader hint** in responses, so that barrier reads stop going through a follower. Not measured separately.
- **A bounded search.** The search for a delayed message's decision scans at most 256 spans per event. Not measured.

The cost: a status makes 2 requests plus 1 per hop. An outcome's status made 2, and still does if the client has returned it before. A
pending one made 2 plus 1 per ledger up to the first without the batch.

Five idle ledgers in a line, behind proxies that add 50 ms to each client round trip; medians in ms:

| Request | Before | After |
|---|---|---|
| Pending status after 0, 1, 2, 3 hops | 107, 166, 214, 273 | 58, 58, 58, 59 |
| The same after 3 hops, from a new client | 767 | 217 |
| Status of an outcome; proof | 57; 55 | 56; 56 |

## Under load

`test/reads -duration 20s` on the reference network, on one shared 32-core machine at 30,000 messages/s. Each figure is the p99 in ms of
one run of 800 to 1,000 samples. Within a series, the clients alternated on one network. Series are not comparable: other changes and
other jobs moved the load. Without `-connect`, a run includes the first contact with each of the 60 ledgers.

| Series, load average | Client | Pending status | Status of an outcome | Proof |
|---|---|---|---|---|
| Old servers, 92 to 133 | Old | 114, 146, 111 | 39, 74, 43 | 64, 86, 68 |
| Old servers, 224 | Old, `-connect` | 553 | 120 | 156 |
| New servers, 130 to 197 | Old | 330, 201 | 52, 27 | 68, 56 |
| | New | 429, 170 | 33, 22 | 45, 41 |
| | Old, `-connect` | 251, 129 | 30, 30 | 62, 37 |
| | New, `-connect` | 141 | 23 | 38 |
| | The same without hedges | 166 | 42 | 75 |
| | The same without the prediction | 146 | 21 | 42 |
| New servers, 170 | New, `-connect`, with extra probes | 213 | 39 | 51 |
| Later servers, 51 to 76 | Old | 142, 44, 26 | 13, 8, 6 | 56, 13, 14 |
| | New | 21, 21, 28 | 7, 7, 8 | 10, 12, 12 |
| | New, `-clock-reads` | 12, 10, 14 | 6, 7, 5 | 10, 9, 11 |
| | Old, `-connect` | 20, 15, 23 | 7, 6, 7 | 11, 6, 11 |
| | New, `-connect` | 18, 12, 19 | 7, 5, 7 | 10, 8, 11 |
| | New, `-connect -clock-reads` | 10, 8, 10 | 7, 5, 6 | 12, 7, 10 |

One more run of the new client with `-connect` (229, 24, 40) ended when its network was stopped.

The guess that one round would be enough for a pending status was wrong at the higher load. The prediction lowered its p50 from 11.7 to
8.7 ms and left the p99. (The probe's pending messages are just saved, so the old client needed only two rounds for most.) At a load
average of 170, a single barrier read had a p50 of 3.6 ms and a p99 of 117 ms, while the replicas' apply lag had a p99 below 1 ms. A
pending status needs three barriers: "no outcome" at the destination, the source's latest attempt, and "not accepted" at the next ledger.
A hedge cannot help, since every replica waits for the same leader and quorum.

## Reads without a Raft round

Blocks are committed before they are final. If a replica holds a committed block that is not final by its upper bound of the ledger's
time, no replica has applied that block, whoever leads. `Replica.ReadByClock` then needs no quorum, so any replica can answer and the read
can be hedged. An idle ledger has no such block and uses ReadIndex. `TestRandomFaultsWithClockReads` found no stale read in 500 seeds of
random faults with wrong clocks. With the bound lowered by 8 ms, 14 of 40 seeds fail.

It is behind `client.Options.ClockReads` and off by default, because it assumes that a replica's monotonic clock does not stop. A suspended
virtual machine can break that, and the tests do not model it. As a second check the request carries the client's time, and a replica whose
bound is behind it uses ReadIndex. So a stale read needs both a stopped clock and a client whose clock is behind the ledger's, and a client
whose clock is ahead gains nothing. The option about halved the p99 of a pending status. It was not measured at a load average above 76.

Not built:

- **Source and path without a barrier.** The location could then move backward or miss a cancellation, and the destination's barrier would remain.
- **A first read that overlaps the revision poll.** It would send the request to a replica that may be revoked. The first contacts of one
  status are now concurrent, and `Client.Connect` makes them in advance.
- **Leader leases** have the same assumption as `ReadByClock`, and leave only one replica to answer.

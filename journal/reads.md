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

Each request takes one client round trip and one ReadIndex round. An outcome's status is one request, and a proof adds one round of
signatures. A pending status asks both ends concurrently, then each ledger on the path up to the first that lacks the batch. That walk now
starts with the source's answer instead of waiting for the destination's too. The cost is a cancelled request if the destination has an outcome.

Not built:

- **All ledgers of a path at once.** `FindArrival` takes the height that the previous ledger returned. Without it, each hub would return
  its arrivals since the send, or keep an index per message, and every status would cost each hub a read barrier.
- **A first read that overlaps the revision poll.** A client's first request to a ledger waits for a TLS handshake with, and a read on, a
  majority of its replicas. In the scenario that affects up to 60 of 1,000 samples, so it may determine the p99 of a pending status.
  Overlapping would send the request to a replica that may be revoked.
- **Leader leases** would save the ReadIndex round, but a paused leader or a wrong clock could then serve a stale status.

# Budgets for API requests

## Problem

The API counted a client's requests, but not what they hold. 4,096 submissions of 2.8 MB were allowed at once, each proof decoded its whole
block, and one event ran the reads of every request behind a barrier. 256 proofs took 7.6 GB and caused elections.

On the released code, seed 1 of `test/overload` deposes the source's leader and takes the destination's leader past 1 GiB within two rounds
(4 s). The test kills the replicas there.

All figures are from one 32-core machine with a load average of 35 to 80 from other work. Replicas had two threads.

## Steps

Each row adds to the previous one. The figures are of seed 1. The run-queue delay is the longest `Sleep(10 ms)` plus `Gosched` in a replica.

| Step | Result | Largest replica | Light client's slowest request | Run-queue delay |
|---|---|---|---|---|
| Pools, the actor's scheduler, the history cache | Election | 648 MiB | | |
| The gateway's block budgets | 1 pass, 2 failures | 762 to 860 MiB | 3.2 s in the pass | 665 ms |
| Paced socket reads, counted 256 KiB windows, a soft memory limit | Pass | 556 MiB | 0.42 s | 114 ms |

The three changes of the last row were not measured separately. After them, seeds 1 to 10 passed in all 13 runs, of one to five passes. The
largest replica had 381 to 776 MiB, and the light client's slowest request took 0.4 to 1.8 s, or 3.6 s with everything on two cores.

## Decisions

**Read first, then reserve.** Reserving the largest page before each read would allow a client two to four concurrent queries, however small
their answers. Charging afterwards without a limit lets every client overdraw by one response. The actor is serial, so it can read, try to
reserve the exact size, and drop the value on failure: one unreserved value exists at a time. The price is a second read under contention. While a client
has waiters, pages are not read at all; without that, 4,096 queries completed 10 in 2 s instead of 115.

**Bodies are refused, responses wait.** A body that waits fills the HTTP/2 window that its connection's other requests need.

**Three memory pools.** With answers in the request pool, new requests filled the share and final answers were dropped: 0 and 1 of over 8,000
submissions succeeded in two rounds. With their own pool, 6 and 30 did.

**The event loop was not the only queue.** Slices of 2 ms were expected to prevent elections, and did not. Thousands of runnable HTTP goroutines
delayed Raft's goroutines in Go's scheduler. A fixed rate per client cannot fit both an idle and a busy machine. Yielding after each socket read,
one connection at a time, admits input as fast as the run queue drains. Clients below 256 KiB/s skip it.

**HTTP/2 buffers.** A heap profile had 180 MB in receive buffers of handlers that had not started to read. net/http offers no hook for them, so the
window went from 1 MiB to 256 KiB, and a handler that pauses reserves it. By calculation, a connection with an 80 ms round trip now uploads 3 MB/s.

**Proofs.** A cache keeps decoded history records with a sorted index and the outcome tree. Certificates are not cached, because a cached one
could outlive its keys. `go test ./test/overload -run '^$' -bench Proofs -benchtime 3s`, 32 readers, 50,000 messages, alternating:

| | Proofs/s | Peak memory, MiB |
|---|---|---|
| Released | 22; 20; 25 | 1,559; 1,672; 1,415 |
| Now | 4,182; 3,844; 4,337 | 186; 190; 186 |

The second row also has the smaller blocks of the gateway's budgets.

**Cost for small reads.** One reader's `GetSourceStatus` took 1.03, 1.17 and 1.26 ms before, and 1.73, 0.85 and 1.25 ms after. Eight readers got one
per 0.43, 0.58 and 0.34 ms before, and 0.48, 0.58 and 0.92 ms after. The machine was too busy to show or exclude a cost.

## Limits

- The fuzzer has three heavy clients. Each further one leaves a smaller part of a pool, so enough of them get a light client refused.
- Memory factors are estimates. Buffers that fill before a handler first runs are bounded only by connections times the window.
- An application's query cannot be interrupted, and an answer above a client's share counts as the whole share.

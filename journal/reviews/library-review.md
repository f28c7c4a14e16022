# Review against the libraries' sources and the specification

A model that wrote none of the code made this review. Figures are single runs on a loaded 32-core machine.

## Faults fixed

| Fault | Evidence before the fix | Fix |
|---|---|---|
| `Replica.Inspect` applies final blocks after its visitor, so an API subscription polled again before it had delivered its first result. Pages were reordered or repeated, and the second send could block the actor | `TestSubscriptionDeliversOneUpdatePerWait`: updates 2, 1, 4, 3 | Deliver inside the visitor, once per wait. The other callers of `Inspect` only read |
| `SubmitStream` returned while its goroutine read the request's body, which net/http forbids | `TestSubmitStreamStopsReadingBeforeItReturns` | Close the body and wait for the goroutine |
| The client called `CloseRequest` during `Send`, which Connect forbids | None: v1.21.1 tolerates it. `TestSessionEndsWhileASendIsBlocked` checks that the new order ends | `CloseResponse`, wait, `CloseRequest` |
| An acknowledgement cost one lookup per sequence in its ranges, settled or not, and one read per message whose policy refused the path | One batch of 4,096 copies over 65,535 settled sequences: 16.6 s for two replicas; 24 ms after | Skip to the next unsettled sequence; drop a lane at its first refusal |
| A settlement link skips rule C7, so any ledger's keys could open streams without limit, in memory forever, on every other ledger | `TestStreamsOfUnregisteredApplicationsAreBounded` | 16 unregistered applications per source. Refusing all would block refunds where a revision never arrives |
| Sequences 2^32 apart each took a Roaring bucket forever | `TestSequenceFarAheadOfItsStreamIsRefused` | A sequence is at most 2^32 above the stream's number of verdicts. `FuzzTransactions` used 2^40, and now uses 2^32 |
| Each repeat of one forged cursor appended 65,536 outbox records | 20 repeats in a block: 1.3 million appends | The limit was made per block, then replaced by a skip in constant time |

## Open

The false cursor, the cost of invalid signatures and the quotas on channels and results are fixed; see [stolen-keys.md](../decisions/stolen-keys.md).

By reading only: hubs forward without checking, so forged packets can fill an honest hub's outbox quota. A checkpoints query of 2,048
old heights bisects the history 2,048 times on the leader's actor.

## Checked without a finding

- **etcd raft v3.7.0** (read, no new test). Responses of `MsgStorageAppend` wait for their write and for every earlier one. Entries are applied
  only when locally stable. `Storage.Entries` may return a short prefix. The guard on heartbeat contexts covers the slice in `readOnly.maybeAdvance`,
  which would panic on a counter that was never sent. In `resetProgress` no intermediate configuration has a smaller quorum, and messages to the
  placeholder, `MsgSnap` included, are dropped. A dropped empty `MsgApp` is repeated after the next heartbeat response. A snapshot newer than
  `PendingSnapshot` is safe, because the follower answers the probe with its commit index. The recovery rule was compared with the code, not modelled again.
- **Pebble v2.1.7** (read). `AsyncFlush` returns the channel of the newest memtable, and memtables flush in order. Iterator errors are checked after
  each loop, and snapshots clone the view of the last durable commit. The scheduler without periodic granting loses no wake-up: the limit is fixed
  at 1, `TrySchedule` fails only while a compaction holds the grant, and its `Done` grants again. That stops being true if the concurrency range is widened.
- **curve25519-voi.** The batch equation and single verification agree on all 900 pairs of 30 keys and commitments (the 14 small-order encodings, and
  mixed-order points), each also with S + 1 and S + L, with and without assembly.
- **Roaring v2.37.0.** `sequenceSet` agrees with a map across container and 2^32 boundaries, run conversion and JSON.
- **The chain checker** has rules A1 to A5, C1 to C8, H1 to H11, P1 to P11 and S1 to S3 in the specification's order. No way was found to forge,
  replay, re-path or fail a message early with a hub's keys or a relayer, or to make replicas diverge or panic. The JSON form and the revision rules were not reviewed.

## Second review: the changes after `baseline`

Another model, which wrote none of the code, read mainly the commits from 28472e8 to 5b6898b. None of the faults loses data or gives a wrong answer.

| Fault | Evidence before the fix | Fix |
|---|---|---|
| The Go runtime's monitor creates threads when system calls block (`retake`), and Linux gives a new thread its creator's timer slack. Any goroutine's timers, the actor's included, could then fire 10 ms late | `TestOnlyTheMonitorKeepsItsTimerSlack`: 11 to 13 threads inherited it. None had in 334 replicas after 100 s, so it needs a burst of blocked calls | The first job after the number of threads changes resets the other threads' slack |
| The timer that ends a job's idle priority could fire before the priority was set, and the job then kept it to its end. A collection before the job did not count towards its slack | By reading | One deadline, checked again after the change of policy |
| A job left its thread with `SCHED_NORMAL`, whatever policy the operator had set | By reading | Restore the original; `TestIdlePriorityEndsWithTheOriginalPolicy` |

**Open, by reading only.** No timer runs while the runtime stops the world. If a collection starts during a job at idle priority, the actor waits until the kernel
runs that thread, beyond the job's deadline. `isCollectionNear` makes that rare but does not foresee the job's own allocations. It costs time, on a saturated host only.

Checked without a finding, by reading:

- **curve25519-voi.** `ScMinimalVartime` is exactly S < L. `big.Int.DivMod` is Euclidean, so the negative base sum reduces correctly, and the cofactor
  removes what the reduction changes for a mixed-order key. A fingerprint only finds a candidate: a repeat is compared in full and a cached check by SHA-256.
  A skipped check always follows an invalid one of its own group and belongs to no other group.
- **The chain checker** keeps the order of A1 to A5 and H1 to H11. `Hop.CheckpointDigest` has one writer, and offline verification decodes under the trusted
  network ID. A set of leaves has one Merkle proof, so a decoded proof can be reused.
- **Reused memory.** Decoded packets refer to nothing in the pooled linker. A published body is the queue's copy, which a `Store` lets callers keep.
  Handlers never nest.
- **Pebble.** The option's documentation says that 0 disables tombstone compactions, but `EnsureDefaults` replaces 0; the code's -1 is right. Each prefetch has
  its own iterator, `close` waits for it, and pairs from a job that outlasts a commit are dropped.
- **Padded log writes** put zeros only after the last record. A recovered segment is never appended to, so they cannot erase the records by which `wasSynced`
  tells damage from a torn write.
- **Reads without a barrier** return only a verdict or an accepted batch, from a current replica; every other answer and every error takes the barrier. A
  stale replica's proof has the epoch and the revisions of its own state. Unless a client asks for it, `ReadByClock` confirms only that the caller is not revoked.
- **etcd raft and Connect.** No call to Raft changed its order. Each hedged request has its own `connect.Request`.

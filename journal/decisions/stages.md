The product has this code, as [ported](#the-port) from commit e47890b. The findings on flow control and stalled channels are of that commit alone.

# Reading the cause of a tail: stages, scenarios and the load generator

## The problem

Twelve runs of 2c549c8 gave a p99 overhead of 324 ms to 15.7 s, and the report could not say why. It had one number per message. On 1,000 machines the
cause of a 13 s tail was never found.

## Following messages

| Option | For | Against |
|---|---|---|
| A histogram per stage on each leader | Simple, and Prometheus needs it anyway | It counts blocks, not messages. The p99s of stages do not add up, and the slowest blocks need not carry the slowest messages |
| Timestamps in packets | Exact | They would change the signed formats, and cost bytes in every hop |
| Join the event logs with the leaders' records of their blocks | A message's stages add up to its overhead, with no work per message in a replica | `bench` must poll the leaders |

We built the first for the metrics and the third for `bench`, from the same four hooks. The second was not built. The audit already reads the block time of
every message on every ledger. A leader adds a few records per block and one per transaction to a ring buffer, which `bench` fetches every 2 s. The sample is chosen
by a hash of the message ID, so logs can arrive in any order. It halves whenever it reaches 131,072 messages. Shards merge sums per bucket of overhead,
so "the slowest 1%" is chosen after the merge.

The first run, at c0cdbd1 on the reference network at 30,000 messages/s, in ms:

| | Overhead | `block_wait` | `relay` | `apply` | `claim` | `signing` | `submit` | `reading` | `commit`, `prepare` |
|---|---|---|---|---|---|---|---|---|---|
| Mean | 239 | 130 | 26 | 23 | 20 | 19 | 18 | 3 | 0 |
| Slowest 1% | 644 | 224 | 113 | 99 | 46 | 72 | 77 | 9 | 4 |

Over half of the mean was the wait for blocks, whose interval the leaders had stretched for lack of CPU. Replication was hidden by finality, as designed.

Two parts are approximate, though the sum stays exact. Events name neither a message's client transaction nor its batch. The first moves time between `submit` and
`block_wait`. The second moves it between `relay` and `ordering` when one checkpoint has several batches for a link.

Wrong guess: we added a stage for the wait until a later block seals the checkpoint. Every block kept its own checkpoint, so it was always 0, and 78e80d1 removed it.

## Scenarios

The old script ran a second `bench` beside the first, and someone read the timeline. That doubled the streams on every leader, and both loads had one client name, so
fairness between clients could not show. One generator now merges several loads with their own clients under one audit, and `test/scenarios` computes the figures from its
record of each message.

Definitions that were wrong at first:

- **The drain time** first subtracted the rest of the preferred path's floor. A message that was rerouted then counted as backlog for its longer floor: 4.6 s against a
  target of 2.2 s, with 2.6 s in the stage `detour`. It now uses the path taken.
- **An ordered message's floor** was kept per channel name. Two clients with the same names got 40 false `negative_overhead` violations. The key now includes the client.

"Ordered behind the backlog" ends at a channel's first message within the target. If it meant only that the predecessor was still in flight, a busy channel would be excused forever.

The limits need no privilege. CPU limits are affinities, and `chaos throttle` delays writes in the replica's own file system layer.

What the stages found in the first runs of the new flow control:

| Symptom | Stage | Cause |
|---|---|---|
| p99 4.5 s *after* a hub's leader was paused for 5 s, and 1.1 s during the pause | `submit`, 4.9 s of 5.1 s | Sources kept refusing long after the stall |
| Disks at 4 MB/s under twice their capacity: accepted p99 45 s | `commit` at the hub 2.2 s within a second, then `relay` 25 s | The receiver gave commit lag a tenth of the weight of apply lag, and the first refusal came after 7 s |

### Open: releasing 10,000 stalled channels

The light client is fast while the channels are stalled, and slow for about 5 to 10 s when they are released. The destination then decides 79,000 waiting messages at
about 50 µs each, 1,024 in every block, interim ones included, which saturates its event loop. Single runs with 7 ledgers on 8 cores; the target is 500 ms:

| Drain | The light client's p99 |
|---|---|
| Unchanged | 4,075 and 4,556 ms |
| 128 messages per interim block | 1,565 ms |
| That, and each channel of a block counts as one more message (b0c2a58) | 1,469 ms |
| As two more | 1,128 ms |
| That, and the replica yields after 20 ms of `Apply` | 1,682 ms. With only the first change: 5,625 ms |

None meets the target, and with the best one `ordered-catch-up` at 12,000/s took 20.6 s instead of 15.4 s, so none was kept. Yielding made `reading` longer, and we did not
find out why. A fixed count cannot serve both scenarios. The next thing to try is a budget that the leader writes into each block from its measured lag.

## The generator's cost

At the peak on the reference network the generator used 1.75 cores: 24% in the audit, 15% in the scheduler, 13% in the collector, and most of the rest in the SDK and HTTP/2.
Two alternating rounds on the demo network at 30,000/s, on a busy 32-core machine, with each step added to the previous ones:

| Step | Cores |
|---|---|
| Before | 0.63; 0.83 |
| Audit every 50 ms instead of per block, cache streams and pages, sleep at least 1 ms | 0.62; 0.77 |
| 2 threads plus one per 12,000 messages/s, instead of 32 | 0.61; 0.71 |
| A ballast of 4 s of garbage | 0.59; 0.69 |

The gain is 6 to 17%, which is near that machine's noise. The time at which a block was seen is taken before the audit's queue, so the audit's delay is not measured as overhead.
One generator sent 100,000/s with a clean audit on 1.3 cores. The busiest of eight shards has 21% of the reference flows, so eight should carry 300,000/s. Each sending shard
reads every log, so `--sending-shards` keeps their number at eight on a network of 1,000 machines. Merging 1,000 files takes 0.3 s.

**No gain:** the API takes about 4% of the replicas' CPU, and a leader makes 100 socket writes per second for the generator. We guessed that net/http splits each message at its
4 KiB buffers. Joining each envelope's prefix with its message, and omitting heartbeats while answers flow, gave 96 writes, and was discarded. The rest are probably the
messages themselves and HTTP/2 window updates, whose threshold net/http does not expose.

## The port

- **Where a transaction's origin comes from.** In e47890b the gateway returned it from `Admit`. We built that first. The node now derives it from the transaction's header and
  its registry (`stage.FindOrigin`). That decodes one header per batch twice, and keeps diagnostics out of the state machine and its interface.
- **A former leader's open block.** The recorder held its admissions, which a lost election would have left for that replica's next block. The proposer now owns them.
- **`queue` is `retry`**, because sources have no queues. The leader's wait for a barrier counts as `commit`.
- **Generated workloads** moved from the scenarios into `bench --workload`. The hubs are the ledgers that forward the most pairs, so the seed does not change them.

Single runs on a generated network of 14 ledgers at 3,000 messages/s for 20 s, with a 3 s window. Other work kept the 32 cores about 80% busy. In ms:

| | Overhead | `submit` | `block_wait` | `commit` | `apply` | `signing` | `claim` | `relay` |
|---|---|---|---|---|---|---|---|---|
| Mean | 117 | 12 | 63 | 0 | 3 | 3 | 13 | 22 |
| Slowest 1% | 328 | 14 | 83 | 0 | 4 | 5 | 77 | 145 |
| Slowest 1% of `through-hubs`, with one hub's disks at 64 KiB/s for 3 s | 2,709 | 12 | 97 | 2,334, all on that hub | 21 | 82 | 46 | 91 |

Without a fault nothing was `unknown`, and the tail was an optimistic link out of a hub. CPU profiles of the 14 leaders under load, taken with the origin from `Admit`, had
1,121 samples. None was in the recorder, and one was in the handler that `bench` polls.

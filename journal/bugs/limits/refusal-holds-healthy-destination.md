# A refusal for one destination held a producer's messages to the others

**Found by** a model's design review (F3), and shown by a model tester (limits): one producer sent 10% to a ledger with slow disks. Its messages to a healthy ledger had a p99 of 5.0 to 6.4 s, and those of a second producer 0.35 to 0.44 s.

**Cause.** A producer had one queue and one pace. The source hid that by exempting a transaction with less than a quarter of its cost on limited queues, until one was 6 s late.
In TypeScript, 768 writes that waited for one destination held every slot of their ledger.

**Fix.** A refusal names its queue and the destinations that cross it, and the exemption is gone.

- The Go producer has one FIFO per destination, and one pace per queue. A channel has one destination, and `admitOperation` is still the only way into a transaction, so no choice among the FIFOs can reorder a channel.
- Callbacks stay in the order of `Send`, as the manual promises. A result that waits releases its payload, and 524,288 of them fill the buffer.
- A refused TypeScript write waits in a limiter of its queue, and has a slot of its ledger only during a try. `sendBatch` is one transaction by its contract, so it waits as a whole.

| Option | Result |
|---|---|
| One nested message for the queue and its destinations | The released TypeScript SDK decodes every field of an error as UTF-8, which a nested length above 127 is not. They are two plain fields |
| Destinations without the queue's name | A refusal lists only those of its transaction, so one queue would get a pace for each subset. Not built |
| Keep one FIFO, and skip the held messages | Each batch would scan the whole backlog. Not built |

**Two bugs of the first form.**

- A destination behind two limited queues could starve: others used each pace whenever it was due, so both were never due together. Its time is now fixed when it starts to wait, and an early batch counts as a debt.
- The shared producer per destination of `Client.Send` looked obsolete, and was deleted. A model tester (changes for speed) then measured 24 s for a send to a free destination, against 0.1 s: after a leader's pause, and with replicas of 54749450.
  It is back, for a pace without destinations and for a refused transaction that an earlier leader may have saved.

**Found on the way.** A saturated leader may refuse nothing, and only read its stream slowly: 5 transactions of 1 MiB per second. With `RefuseWhenOverloaded` the backlog then grew to 420,000 messages.
`Send` now fails once the transmitter has waited only for its stream for 1 s. In one run each of `overload-hub` on 6 ledgers, the first refusal came after 3.2 s instead of 43.8 s, and accepted messages had a p99 of 6.4 s instead of 24.8 s.

**Tests.** `client/mixed_destinations_test.go`, `TestRefusalNamesOnlyTheDestinationsThatCrossItsQueue`, `TestProducerThatRefusesWhenOverloadedBoundsItsBacklogBehindASlowReader` and `retry-after.test.ts`.

| Run | Before | After |
|---|---|---|
| The tester's script: p99 to the healthy ledger, ms | 5,034 to 6,377 | 149, and 151 for the second producer (one run) |
| `send --batch` at 500/s, a tenth over a link of 20/s: the longest delay of the others, s | 10.0; 10.1 with 54749450 | 0.32; 0.32 |
| `BenchmarkProducer`, ns per message | 1,440; 1,462; 1,410 | 1,300; 1,398; 1,480 |

**Cost.** Messages to different destinations are no longer saved in the order of `Send` under a limit. An earlier SDK now slows down for a minor limited path at once, and not at 6 s of delay.

**Open.** A `Producer` cannot divide a transaction whose transmission a failed leader has left unanswered. If the next leader refuses it, all later messages wait for it.
After the refusal of single messages for a link's share, a producer still starts no transaction for one finality delay, which the [fences](../../decisions/ordered-channel-state-machine.md) need.

# Bounding what stolen keys do to an honest peer

The three problems come from [library-review.md](../reviews/library-review.md).

## A false cursor

A cursor signed with the receiver's stolen validator keys released batches that never arrived. The receiver then refused every later batch
for good, and a settlement link cannot be replaced.

| Option | Result |
|---|---|
| An operator-signed reset | Changes the registry's format, and needs an operator |
| Accept gaps in the batch sequence | Any relayer could drop batches by delivering a later one |
| The sender certifies its outbox start; each end skips at most 65,536 per block | A forger skips at every block, and the honest end follows once per release and retry: minutes of attack take hours to undo |
| The same statement, an unbounded skip | One forgery moves a sequence to 2^64 |
| The same statement, a skip in constant time up to 1,024 times the block time (chosen) | One round undoes any forgery |

Only the last was built. Each end keeps a count of skipped sequences as an offset to its queue, so a skip appends nothing and the limit per block is
gone. `TestRepeatedCursorSkipsOnceAndTheReceiverFollows` replaces its test: 20 cursors of 2^50 must skip once. The bound grows by a million sequences
per second, so the other end can follow as soon as its clock has caught up, and sequences stay below 2^53 for two centuries.

- Honest statements never move an end past the other, so the two skips cannot drive each other. Without a forgery, a start is a repeat and does nothing.
- A skip does not enter the leader's view. A batch admitted behind it is refused as a repeat in `Apply`, and the view then follows the final cursor.
- A skip touches no protocol state. The next delivery ends the optimistic claims of the dropped batches, and later batches wait for their own windows.
- The cost: a sender's validator keys can now drop batches on a committee or optimistic link, as the receiver's already could. They cannot decide a message.

`FuzzTransactions` kept its assertions when its sequence went from 2^40 to 2^32, which is the highest that a new stream accepts and is still in a second
Roaring bucket. No test named 2^40 any more, so `TestSequenceFarAheadOfItsStreamIsRefused` now does.

## Invalid signatures

A failed batch was split eight ways recursively, so an invalid signature took part in four equations. Now it is split once into parts of 32, and
a credit stops the equations while they fail. `BenchmarkVerifyBatch`, us per signature of 4,096, three alternating runs on a loaded machine:

| Invalid | Recursive | Parts with credit |
|---|---|---|
| 0 (the same code: this is the noise) | 20, 21, 26 | 19, 46, 33 |
| 4 | 62, 50, 113 | 63, 81, 85 |
| 64 | 143, 120, 245 | 77, 152, 98 |
| 512 | 249, 220, 338 | 86, 136, 110 |
| 4,096 | 226, 271, 244 | 76, 154, 81 |

The single checks also skip the rest of a hop after its first invalid signature, which the benchmark does not use. The first invalid one stays exact,
because the refusal names it in replicated state. Later hops of a packet are still verified: packets share hops.

The leader charges a link for the signatures of forged hops when it applies their block, and refuses its batches while it is in debt. That bounds the
mean, not the burst admitted within one finality delay. Only invalid signatures count, since a revocation makes honest backlogs fail for other reasons.
So replayed genuine hops still cost the batch rate, and a forger further upstream slows an honest hub's link instead of the whole destination.

## Channels and results

- **Results** wait for the source's settled watermark. A plain refusal at the quota would deadlock if the refused message were the one that holds the
  watermark, so the oldest undecided message passes once no earlier result is stored. That exceeds the quota by at most one result at a time.
- **Channels** are never deleted, so a refusal would leave the message unsettled forever. It fails instead, with no record of the channel. That keeps
  the order: no message of that channel can ever execute.

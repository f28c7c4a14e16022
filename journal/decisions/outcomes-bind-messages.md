# Outcomes bind messages

## The problem

An acknowledgement and a status named a message by its ID alone. Two faults give one ID to two messages: stolen keys that decide future
sequences, and a source restored from a backup. On 2c549c8, `TestForgedFutureIDsFailWithConflictUntilTheStreamIsAdvanced` and
`TestSourceRestoredFromOneBackupReportsNoFalseExecution` both get `executed` and exit status 0 for a payload that never ran.

Only the chosen designs below were built. The others were rejected by reasoning, and their sizes are calculated.

## What an acknowledgement commits to

| Option | Bytes per message | Verdict |
|---|---|---|
| Each digest | 32 | Simple, and a mismatch names its message. Too large: version 1 takes a few bytes per range |
| The XOR or the sum of the digests | About 0 | Needs no order, but a forger who chooses a few hundred messages can solve for any value |
| One hash per acknowledgement | About 0 | One foreign message, or one pruned digest, voids 65,536 outcomes, and a hub can repeat that hashing at will |
| A hash chain per 256 increasing sequences | 0.16, measured on 4,000 consecutive messages; 34 for a lone one | Chosen |

The commitment to one message is its digest. A repeated attempt is answered by such a group, so the ordinary retry finds the foreign
message after a mismatch, with no second format and no bisection. The source derives `id_conflict`; the destination stores nothing per conflict.
The chain grows as messages are decided, so sending an acknowledgement reads no digest.

## Where the digests are

A destination decides out of order: a path with a challenge window is ten minutes behind one without.

- The history has every packet, but is pruned by size. A retry after a lost acknowledgement would get "unknown" within the fault model.
- A key per message costs a lookup per message. So does a key per 64 sequences, because most streams send less than one message per block.
- One queue in order of arrival needs an unbounded scan for a late message.
- Chosen: up to 8 sorted queues per stream, each sequence going to the first that it extends. A path is FIFO, so there is about one run per path.
  Anything else gets a key. The ends of a run bound a record's index, so a release reads no record, and a lookup in a dense run reads one.

The source uses the same type. A digest inside the saved message would be cheaper, but is gone at settlement, and a commitment may
cover messages that a probe has settled already.

## Forged watermarks

An attempt's `Settled` tells the destination what to release, and stolen keys can forge it. Digests are kept for 16,384 further
sequences, the watermark counts only below the attempt's own sequence, and the next genuine attempt replaces it. A forger who sends more than that
still gets digests pruned; the outcome is then unknown, never false. The same watermark released results, after which a retry was answered with
`executed` and an empty result. A digest's record now says whether there was a result, and a missing one makes the outcome unknown.

## Statuses and proofs

- A status by ID alone now needs the source. That is a loss of availability, so a send's response carries the digest, and the SDKs remember it.
- A destination cannot certify a status after it has pruned the digest. Keeping all digests would take 93 GB a day at 30,000 messages/s before replication.
  The source certifies its settled verdict instead, which it only ever recorded on a match.
- Once neither ledger has the digest, a client that sent the message accepts the source's verdict for the ID. Refusing would fail every late
  question about a healthy stream. It is wrong only if a rollback stays undetected for 16,384 settled messages; an explicit digest gets `pruned`.

## Cost

`BenchmarkReplay -cpu 1` (one replica per ledger, 90,000 messages), 1d81136 against 5125ee6, nine alternating runs each, on a 32-core machine with
a load average of 50 to 80 from other work:

| Per message | Before | After |
|---|---|---|
| `Apply`, µs: median (range) | 41.3 (36.7 to 48.8) | 43.7 (40.9 to 54.4) |
| Allocated bytes; allocations | 14,735; 51.2 | 15,166; 53.8 |
| Bytes of recorded blocks | 1,375 | 1,381 |

The ranges overlap. A profile gives the new functions about a tenth of `Apply`, or 4 µs: 4.5% to appending digests and 4.1% to matching, but only 0.6% to
the hash chain. The guess was that hashing would dominate; the queue accesses do. The recording is 3 s long, so it lacks some acknowledgements and all
pruning, and commits are not timed. By the format, each end stores 34 to 41 bytes per message, and a response has 32 more.

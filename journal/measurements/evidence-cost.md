# What the evidence costs

## Counts

The reference network ran in virtual time at 9a6fbb7e, with 12,000 messages/s and a 1 s window. Most counts depend on the ticks and not on the rate. Processes make 11,400 signatures/s
and check 162,000, after their caches:

| Signatures checked per second | The 14 replicas of the hubs | Other replicas | Agents |
|---|---|---|---|
| Anchors of upstream hops | 5,000 | 49,600 | |
| Anchors of a delivery's own hop | 4,600 | 8,600 | |
| Forwarded hops that are no anchor | 16,200 | 17,900 | |
| Deliveries at admission | 3,500 | 15,200 | |
| Checkpoints for witnesses | 800 | 9,200 | |
| Client transactions, claims and cursors | 1,300 | 9,700 | |
| Certificates before an attestor or a watcher signs | | | 20,000 |

[Tables for the keys](../decisions/key-tables.md) make each of them cheaper.
[Forwarders](../decisions/forwarded-covers.md) now skip four fifths of the third row.

At 30,000 messages/s and 70 ms ticks, the replicas together open 34,000 deliveries/s with 116,000 upstream hop records, and compute 7.3 million short hashes/s, or 43 per message and
replica of a ledger. A record had 275 B of signatures, 291 B of Merkle proof, 90 B of ancestry and 26 B of fields. `experiments/evidence-counts/counts.patch` applies to 137dcb91 and prints such counts.

## Not built

Gains are in percent of all CPU after the two changes. Each is calculated from the measurement beside it. The threshold was 1.5%.

| Candidate | Measured | Gain | Verdict |
|---|---|---|---|
| Attestors sign one root per round for all their ledgers | Agents verify 1.5 certificates per call, because messages in transit close blocks between ticks. Attestors' signing is 0.7% of the CPU | 0.2 in signing, and at most 1.3 in checks if every receiver saw all ledgers of a round. Each record grows by a level | Too small |
| The same with linked rounds, so that one anchor covers a committee's ledgers | 24,400 anchors/s in 23,800 series | About 1.2, before the longer paths | Too small, and attestors would need state |
| Hubs forward groups of packets with one source checkpoint and path | A group has 2.1 packets in transit and 2.3 at the destination. Opening and sealing batches is 15.6% of the CPU | About 3.5 at 70 ms, and less with shorter ticks | A second form of leaves, receipts and proofs in both verifiers, for as long as old proofs count. Forwarding events and shares stay per packet |
| The batch descriptor hashes the payloads' hashes, not their bytes | A typical body takes 3.0 µs instead of 4.6. Descriptors are 2.7% of the CPU | 1.0, and about 3 with payloads of 1 KiB | Too small, and a receiver would have to decode a body before it can authenticate it |
| A packet's leaf is its previous receipt, and a batch's node binds the position | Leaves are 1.2% of the CPU | 1.0 | Too small |
| Inner nodes of 64 B with `gohashtree` | 110 ns per node alone and 88 in batches of 16, against 180 | 1.1 | Too small for a change of every proof |
| Senders estimate a receiver's entry span more exactly | 195,026 checks/s at 56 ms; 194,792 and 195,713 with two other estimates | 0 | Gaps break only 3% of the runs |
| One MuSig2 signature per certificate | A signer's point operations take 76 µs instead of 16, for 12,800 signatures/s | About 2 in arithmetic, and 3 in bytes | The objections of [signatures.md](../decisions/signatures.md) remain, and the tables took most of the gain |
| Half-aggregation, which drops all but one S of a certificate | It needs each R as a point, which the tables avoid | Below 0 | 20% less evidence for slower checks |
| Validators give attestors MACs instead of signatures | Agents make 24,000 checks/s | 1.9 | A key agreement between every validator and attestor, and attestors could not show why they signed |

## What remains

Half of the remaining checks are anchors: one certificate per sender, key set and entry. Only longer entries reduce them, and those delay a failover.
Admission, agents and the donors grow with the tick rate. Four-hop evidence grows with it too, because fewer packets share a record: the counts give 1,005 B at 70 ms, 1,129 at 56 ms and 1,206 at 45 ms,
and the real network had 0.92 of the first.

Commit e47890b has the code that this file describes. That code is not in the product.

# Hash-linked checkpoints

## Problem

At ea271bc and 30,000 messages/s, `Prepare` was 42% of the replicas' CPU profile: 27% signature checks, 14% decoding and hashing. All replicas together checked
513,000 signatures/s, because most ledger pairs send less than one message per checkpoint. The goal was a third of that cost, and half at 3,000 messages/s.
**Both were missed**: the measured cost is 0.63 and 0.58 of the former one.

## The model

A simulation of the reference flows gave these counts before anything was built. A gap is the number of a sender's checkpoints between two that a destination sees.

| Longest gap bridged | Longest log entry | Checks/s at 30,000/s | Added log bytes per message | Checks/s at 3,000/s | Added bytes |
|---|---|---|---|---|---|
| No links | | 518,000 | 0 | 167,000 | 0 |
| 16 | 0.5 s | 165,000 | 320 | 76,000 | 1,197 |
| 16 | 1 s | 115,000 | 320 | 60,000 | 1,197 |
| 8 | 2.5 s | 116,000 | 251 | 61,000 | 879 |
| 16 | 2.5 s | 103,000 | 320 | 56,000 | 1,197 |
| 32 | 2.5 s | 99,000 | 389 | 54,000 | 1,663 |
| 32 | 5 s | 97,000 | 389 | 53,000 | 1,663 |

## Decisions

Figures of the rejected options are estimates from those counts. None of them was built.

| Question | Options | Choice and reason |
|---|---|---|
| Where the link is | A new statement, or inside the root | The root. Statements, agents, claims and light clients do not change. The body hash must then bind the position, or a hub could backdate a covered checkpoint past its window |
| How it is encoded | New fields, or a prefix of the Merkle proof | A prefix. Deliveries, hops, proofs and their JSON form keep their layouts, and one packet can mix hops from before and after the upgrade |
| A covered hop with invalid signatures | Accept it; or the leader verifies everything before its append and marks such hops | Accept it. The other needs no new receipt and no stored cover, but makes about 147,000 checks/s, puts them on the busiest replica, and makes a verdict rest on the leader's word |
| Which skipped hashes a hub passes on | A table per upstream ledger at each hub, or a hint from the sender | A hint of one byte per packet and hop. The sender knows when it last used each route, so hubs keep no state that an upstream ledger could pollute |
| Steps to an anchor | 16, as proposed, or 64 | 64. An entry of 1 s has more than 16 checkpoints of one sender, and a backlog has many more. Only a proof of a corrupted hop carries the steps, at most 2 KB per hop |
| Where the history keeps covers | With each hop (0.9 KB per message), in place of the hop's own evidence (0.4 KB, and proofs over 4,000 B), or once per entry (0.25 KB) | Once per entry. A proof reads earlier records only if a hop's own signatures fail. The price is one batch of checks per requested proof, and that such a journey is pruned up to one entry early |
| After an invalid anchor | Choose the next anchor, or verify each hop of its run | Each hop. There are then at most two batches, and forged anchors raise the number of checks only to what it was without links |
| A delivery's own evidence | Every replica verifies its signatures (140,000 checks/s, more than all the rest), or the leader does | At first the leader, at admission as before. Since the [review](cover-review.md), every replica also verifies them if the delivery has a packet to forward |

## Measurements

c7908a3 turns the links on. Against its parent, one run each with profiling, on the reference network and 32 cores at 30,000/s:

| | Parent | c7908a3 |
|---|---|---|
| CPU under load, µs per message | 760 | 678 |
| p99 overhead, ms | 312 | 235 |
| `Prepare`, seconds of samples | 29.7 | 18.7 |
| Of those, signature checks | 19.5 | 6.9 |
| Evidence per message at 1 to 4 hops, B | 107, 175, 447, 846 | 130, 203, 518, 988 |
| Disk per message, KB | 12.7 | 13.8 |

The low rate was measured only on 14 ledgers and 8 cores, at 750 messages/s, one run each: `Prepare` fell from 1.59 to 0.92 s of samples, and the network from
1.76 to 1.58 cores. A proof grows by at most 35 B per checkpoint, which takes the largest four-hop proof of 2c549c8 from 3,452 to at most 3,627 B. That is calculated.

`BenchmarkReplay`, four alternating runs of each, gives each step by itself:

| Step | `Prepare`, µs per message | Allocated in all, MB |
|---|---|---|
| Before | 59 to 66 | 1,515 |
| Links | 28 to 37 | 1,396 |
| A hop's tree is its proof and the hashes at its branches, not a node per hash (8ffce8f) | 28 to 36 | 1,295 |
| Short hashes without a second copy; an anchor's evidence decoded once (c0e3afb) | 28 to 37 | 1,289 |

The last two gain no measurable time.

## What failed, and wrong guesses

- The guess was that the signatures' share would carry the whole gain. They fell 2.8 times and not 4.5: fewer of those that remain share a key, and client transactions, claims and cursors
  are not covered. On the 14 ledgers at 7,500/s those were 36% of the remaining checks. 426,000 hops needed 67,160 anchors in 67,098 series, so gaps break almost no run.
- The library's Pippenger method has a high fixed cost, so Straus in chunks of 190 terms looked better below 400 signatures. It was slower at every size from 140 to 600:
  17.2 to 19.0 µs per signature against 13.4 to 15.5 (`BenchmarkVerifyEntry`).
- Entries of up to 3 s instead of 1 s saved 14% of the anchors' checks on the 14 ledgers, and no CPU after the warm-up: 376 against 374 µs, one run each.
- `chaos forge` required a message to stay pending after `altered_evidence`. A cover can now make that message, which is genuine, execute. The attack runs after the execution instead.
- The larger batches changed two simulator seeds. One showed that the simulator did not expect a freeze after a forged batch with a sibling on another sublink. In the other, a hub's outbox of 4 KiB
  dropped every resend, and the source spent 90 s at a time on dead paths (seed 17 at c7908a3).

## What remains

Of the 18.7 s, 6.9 are signatures, 5.0 SHA-256 and 2.6 allocation. The floor of the first is one certificate per sender, key set and entry, and a hub's entry lasts under 200 ms.
Two changes of format could go further: a chain per committee instead of per ledger, and 64-byte hash inputs that a multi-buffer SHA-256 library can take.
The leaders' checks at admission, one certificate at a time, are another 5% of the replicas' CPU.

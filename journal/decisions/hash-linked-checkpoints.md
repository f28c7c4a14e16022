This design is in the product under rules version 4. The first sections describe commit e47890b; the last two describe the port of [the libraries](#the-port-of-the-libraries) and of [the ledgers](#the-port-to-the-ledgers).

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
| A delivery's own evidence | Every replica verifies its signatures (140,000 checks/s, more than all the rest), or the leader does | At first the leader, at admission as before. Since the [review](../reviews/cover-review.md), every replica also verifies them if the delivery has a packet to forward |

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

## The port of the libraries

`merkle`, `ir`, both verifiers and `internal/forge` came from e47890b, without sublinks. That step changed nothing that a ledger computes.

| Problem | Options | Choice and reason |
|---|---|---|
| e47890b's `UnlinkedFormat` applied to the body only. A ledger would have accepted a linked delivery, and a longer `Proof` | Pass a format to each of four calls, or keep it in the decoded `Delivery` | Keep it. The gateway names the format once, so admission, `Prepare` and the refusal log cannot disagree |
| e47890b added covers to history version 2, which released ledgers have stored | | Version 3, only for a record that needs it |
| e47890b's forge linked every checkpoint, which rewrote all vectors | Keep the old vectors in a directory, or make links an option | An option. `proofs.json` only gained lines. The attacks on links have their own list, so simulator seeds and `chaos forge` are unchanged |
| The JSON form dropped a hop's skipped hashes, and `FuzzDecodeBundle` required equal bytes after encoding | | JSON keeps them. e47890b's vector `skipped_checkpoints` had lost its skipped hashes in encoding, and now has 31. The fuzz target allows only gaps and skipped hashes to change, with equal receipts |

60,000 mutated deliveries, of which 21,628 fail at an ancestry or a cover path, gave the same errors, receipts and encodings in `UnlinkedFormat` as in 635ed7f.

Unlinked data, on a machine under other load. Ranges of alternating or simultaneous runs:

| | Runs | Before | After |
|---|---|---|---|
| `BenchmarkReplay`, `Prepare`, µs per message | 5 | 49 to 58 | 50 to 58 |
| `BenchmarkReplay`, `Apply`, µs per message | 5 | 35 to 45 | 34 to 47 |
| `BenchmarkReplay`, allocated MB | 6 | 1,522 | 1,467 |
| `BenchmarkVerifyProof`, 4 hops, µs | 3 | 449 to 545 | 464 to 544 |
| `Delivery.Open`, 64 packets, µs | 3 | 147 to 163 | 137 to 151 |
| Encode and seal 32 of them, µs | 3 | 21 to 25 | 18 to 21 |

`Apply` was slower in 8 of 11 pairs, by 5% in the mean of the last five. Profiles of three pairs had equal totals (37.0 and 37.3 s), and 0.43 against 0.24 s in `convertPackets`. The guess is cache misses on the
larger `Hop`. Its encoded fields were made adjacent before the last five pairs; the noise hides whether that helps.

## The port to the ledgers

| Problem | Options | Choice and reason |
|---|---|---|
| e47890b linked under every rules version but 1, which changes old blocks. A revision also reaches the ledgers at different heights | Link once every ledger of the registry has version 4; link per receiver; link from the ledger's own activation on | The last. The first still has that race, and the second needs two roots per block. A ledger starts to accept and to emit in one block, so no unlinked batch has a linked hop |
| The receiver has not activated yet | `malformed`, `unavailable` or `paused` | `paused`. Relayers retry it with the same evidence, and neither it nor the batches pipelined behind it are logged. Inside a block it stays `malformed` |
| A new leader scans pending blocks under the applied registry, and they may follow the activation | Pass the format to admission, or always decode links there | Always. Only a block's decoder depends on the rules |
| A stored packet with covers has no version | A rules test at each of two stores, or a prefix | The prefix 0, which no verified packet's bundle has, and only with a cover. Without one the bytes are those of earlier rules, so no caller tests the rules |
| A stored packet's signatures were verified again when it resumed, which a covered hop may fail | | No second check, under any rules: keys never change, so the result is equal. Epochs and links are still checked |
| Invalid signatures under a cover | Charge the link, or not | Not. The charge protects the CPU, and they are never verified. The leader's sample charges them until the block refunds it |
| e47890b raised the default `early_bytes` to 4 GiB | Gate it, or omit it | Omit it. It served sublinks. A test pins the defaults, because no replay fixture reaches one |
| The archive's reader of e47890b looked for a cover by index | | By position, in every incarnation's directory and saved tail, also behind a damaged header: a restore now offsets the indices. Each candidate is verified anyway |

A cover adds about 50 B, a certificate and 32 B per step to each covered hop of a waiting message. That is calculated; its effect on the number of messages that fit was not measured.

### Measurements

10 ledgers of 5 replicas, the reference's shares of 1 to 4 hops, 4,000 messages/s for 24 s, a window of 3 s. Other work kept the machine's load average at 35 to 170.
Alternating runs of one binary ranged from 484 to 693 µs, so the binaries ran side by side, three times:

| | e47890b | Port | Port with `getChain` returning nil |
|---|---|---|---|
| CPU under load, µs per message | 411; 501; 552 | 453; 537; 587 | 475; 601; 634 |
| `Prepare`, seconds of samples | 9.7 | 10.2 | 15.6 |
| Certificates/s | 240; 245; 241 | 240; 243; 241 | 240; 236; 234 |
| Disk per message, B | 5,925; 5,792; 5,939 | 5,816; 5,957; 5,936 | 5,909; 5,743; 5,874 |

Links by themselves thus save 5 to 11%. The commit before the schedule and the links, 4d697d5, took 862 to 890 µs where e47890b took 573 to 624, in alternating runs.
Evidence at four hops was 441 B with links, as in e47890b, and 405 B without.

The port first took 1.11 times e47890b's CPU (696 against 625 µs, twice). Three copies that e47890b lacked explained 25 µs, in one run: of each batch for its publication, of each payload for the inbox,
and a header per transit packet. The remaining 6 to 10% are spread: the largest item is socket writes, with a quarter of the difference, and no function of ours has more than 6% of it.
Interned names, which e47890b had, would gain about 0.5% and were left out.

With the gateways of the reference network in virtual time, at 2,100 messages per block interval for 60 intervals:

| Hops | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Evidence per message, rules version 3, B | 134 | 223 | 556 | 1,058 |
| The same, version 4 | 159 | 251 | 622 | 1,180 |
| Largest of every 20th proof, version 4, B | 1,374 | 2,129 | 2,862 | 3,509 |

That harness overstates the real network, where e47890b had 846 and 988 B at four hops, so it does not decide the limit of 1,100 B.

### The simulator

As half of one compromised hub's forgeries, the attacks on covers occurred about once per seed, and a planted bug needed up to 56 seeds. As a fault of all hubs, 200 seeds had 616, 87 and 91 attacks at 2, 3 and 4 hops,
and seed 2 caught all three bugs. A waiting message without its covers needed 106 seeds, because a resend usually replaces the corrupted attempt. That bug is left to `TestWaitingMessageKeepsTheCoverOfItsCorruptedHop`.

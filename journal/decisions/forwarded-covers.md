# Fewer signature checks at forwarders

## Problem

A replica must verify the evidence that it forwards, because the next ledger may have no cover for it. So covers did not apply to a delivery with a transit packet.
That was 41,000 of 208,000 checks/s on the reference network, and half of a hub's. Unlike anchors, these checks grow with the tick rate.

## Options

| Option | Objection |
|---|---|
| Only the leader verifies them | An honest replica would sign a batch with signatures that it has not verified. The [first review](../reviews/cover-review.md) removed that |
| Forward every covered hop with its anchor's evidence | An entry of 1 s has about 15 checkpoints of one sender: 240 B more per hop on average |
| **Forward it with the evidence of a verified hop at most 3 checkpoints later** | 70 B more on two thirds of the hop records |

Offline verifiers accepted a `CoverPath` on any hop already, and a receipt binds no signature, so no encoding, hash or verifier changes. Two rules of a ledger do:

- A forwarded hop takes the evidence of a *donor*. If the donor or the run's anchor is invalid, the hop's own signatures are verified as before.
- A hop with a `CoverPath` can now be covered, and can be an anchor. Otherwise a destination would check one certificate per entry of each hub, and not per entry of its own.

The added bytes would have taken four-hop evidence to its limit of 1,100 B, and cost a fifth of the gain. A second change pays for them. The top tree of a checkpoint was balanced
over its batches, although a batch to a hub is proved in dozens of later batches, and one to a leaf ledger in none. It is now weighted by that number.
Only the sender computes that shape.

## Measurements

`experiments/evidence-counts` runs the reference network in virtual time at 30,000 messages/s, with empty payloads and finality delays of at most 3 s. Rates are per second, over all processes.
It overstates four-hop evidence: the real network had 929 B where it has 1,014.

| Ticks | Change | Signatures checked | Short hashes, millions | Deliveries, MB | Four-hop evidence, B | Largest journey, B |
|---|---|---|---|---|---|---|
| 70 ms | None | 204,463 | 7.24 | 114.0 | 1,014 | 3,329 |
| | Donors | 172,594 | 7.51 | 119.4 | 1,081 | 3,600 |
| | Weighted trees | 204,429 | 7.07 | 108.1 | 939 | 3,196 |
| | **Both** | 172,546 | 7.34 | 113.6 | 1,005 | 3,344 |
| 45 ms | None | 263,566 | 7.70 | 134.1 | 1,198 | 3,169 |
| | **Both** | 214,008 | 7.87 | 135.0 | 1,206 | 3,233 |

At 14 µs per signature, both save 0.43 cores at 70 ms and 0.66 at 45 ms, which is 14 and 22 µs per message. Those are calculated. A hub's replica checks 43% fewer signatures at 70 ms.

A limit of 2 steps takes 22 B off four-hop evidence, and adds 6,100 checks/s, at both 45 and 56 ms. Four added levels in the tree instead of two gain 1 B.

On a real network of 14 ledgers at 3,000 messages/s for 45 s, ad953b00 and e0aa307c ran side by side, once. CPU under load fell from 673 to 652 µs per message. Evidence at four hops grew by 2%,
because its checkpoints have few batches to weigh.

A prototype also split the tree of a batch's packets where their paths part. That took another 2% off the deliveries, or 3% with weights, and was not kept: receivers
compute that tree too, and an upstream ledger could then choose its depth.

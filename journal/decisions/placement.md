Commit e47890b has the code that this file describes. That code is not in the product.

# Placement by measured costs

## Problem

Placement weighed a ledger by its number of links. It knew nothing of the traffic, although the busiest source sends 11.6% of it.

## Costs

`init` routes the expected flows, and gets each ledger's messages and each link's batches per second. The costs are a least-squares fit to the CPU of every process of the
reference network on 16 × 2 cores at 30,000 messages/s (8ffce8f).

| Process | Fixed, millicores | µs per message | µs per batch | Median error | Largest error |
|---|---|---|---|---|---|
| Follower | 19 | 9.0 | 47 | 5% | 21% |
| Leader, in addition | 32 | | 151 | 18% | 113% |
| Primary relayer | 11 | | 141 | 11% | 60% |

A term for verified hops fitted to 0.7 µs and was folded into the cost per message. The signers' costs are rounded from eight groups: 53 to 62 millicores for an attestor, 30 to 33 for a
watcher and 95 for a primary proposer. Greedy placement by decreasing load leaves the busiest of 16, 32, 64 or 1,000 hosts within 10% of the lower bound, which is about the
model's error, so there is no search after it. With 1,000 hosts each process has its own. The gain over the old weights was not measured by itself.

## Two findings

- **The first replica won only about half of the first elections**, because the machines do not start at the same moment. Placement had reserved the leader's CPU on its machine. A new
  ledger's first leader now hands over to it.
- **Pausing both hub leaders' machines stopped a third ledger.** Two of its four replicas were on them. Placement now puts the hubs first, and avoids giving any group more members than it
  can lose on two hosts with replicas of different hubs. That succeeds on 16, 32 and 64 hosts. Other pairs of machines can still stop a ledger of four.

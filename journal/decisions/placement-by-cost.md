# Placement by fitted costs

## Problem

The machines of the hubs' leaders were the busiest, although most messages wait for them. Placement counted a hub's follower as 4 others and a leader as 1.5 followers. In the profile of the reference network
at 30,000 messages/s those ratios are 6.5 and 2.6. The first replica, for which it reserved a leader's CPU, won only 30 of 57 first elections on 16 real machines.

## Changes

- The weights are fitted to that profile, still from the number of links alone. [Routing the expected flows](placement.md) would also see the busy ordinary ledgers, but needs flows at `init`.
- A hub's leadership counts as about a quarter more than it needs.
- When a group starts, the members on other hosts than the first one's wait one more poll interval, 400 ms. A handover after the first election would have come with the first traffic.
- No group gets more members than it can lose on the hosts of two different hubs' replicas. Before, the loss of both hub leaders' machines could stop a ledger of four.

## Result

These are sums of each process's measured CPU over its host, in cores. They are calculated, and were not measured on separate machines. "Before" has half of the leaders at random.

| Hosts | Mean | Busiest: before; after | Busiest with a hub's leader: before; after |
|---|---|---|---|
| 16 × 2 | 1.23 | 1.51; 1.31 | 1.51; 1.15 |
| 32 × 2 | 0.61 | 0.87; 0.74 | 0.87; 0.61 |
| 64 × 1 | 0.31 | 0.58; 0.49 | 0.58; 0.49 |

By itself, the first replica's election gives 1.49, 0.77 and 0.53 for the busiest host. The placement by itself gives 1.46, 0.85 and 0.52.

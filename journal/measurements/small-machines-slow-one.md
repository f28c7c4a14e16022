# One slow machine among small ones

## Questions

One machine cannot answer these, because its processes share their cores, their disk and their kernel.

1. At 30,000 messages/s on 64 one-core machines, who makes the slowest 1% late in `relay`: the relayer, the attestors or the receiver? Does each change of the flow control, the relayers and the balancer remove its part?
2. What is the p99 on 64 × 1, 32 × 2 and 16 × 2 cores, in alternation with 54749450?
3. What does one machine with a slow disk, a lossy link, 2 Mbit/s or a healed cut cost?

# Measurements

Runs and profiles, the failed ones included. Each names its commit.

- [A replica's CPU outside signatures](replica-cpu.md)
- [CPU and overhead at 30,000 messages/s](cpu.md)
- [CPU per message in Prepare and Apply](hot-path.md)
- [Failover and overload at full size](failover-at-full-size.md)
- [Faults on small machines](faults-on-small-machines.md)
- [Figures of 2c549c8, ea271bc and 635ed7f on one machine](performance-of-earlier-releases.md)
- [One-core machines](one-core-machines.md)
- [Other systems' failures as tests](prior-art-scenarios.md)
- [Packets on small machines](packets.md)
- [Results of the scenarios on earlier builds](scenario-results.md)
- [Results on many machines](multi-machine-results.md)
- [Runs before the redesign](earlier-results.md)
- [The CPU roofline, and the price of shorter ticks](cpu-roofline.md)
- [The cost after the redesign](cost-results.md)
- [The cost at a low rate](low-rate-cost.md)
- [The host-specific measures, measured again](host-measures.md)
- [The peak after slices 4 to 6](peak-after-the-port.md)
- [The replicas' CPU outside Apply](replica-cpu-outside-apply.md)
- [What the evidence costs](evidence-cost.md)
- [What the fixes for wrong answers cost](cost-of-correctness.md)
- [Where the time goes](where-the-time-goes.md)
- [What the fixes of rules version 5 cost](cost-of-rules-5.md)
- [One slow machine among small ones](small-machines-slow-one.md)
- [The peak, large payloads and bursts on one large machine](one-large-machine.md)
- [Overload and neighbours on a small network](overload-on-a-small-network.md)
- [A power loss of all machines](power-loss-of-all-machines.md)
- [The cost of all fixes since 54749450](cost-of-all-fixes.md)

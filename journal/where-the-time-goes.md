# Where the time goes

The main job is the reference network at 30,000 messages/s. It is a stream of single requests, so the tables give the typical message and the slowest 1%, and the spread between processes or machines.

## One machine, 9a6fbb7e

One run of 60 s on 32 Xeon vCPUs, as an ordinary user, with a 15 s window, an 8 MB history and a 16 MB event log. The audit was clean, without a retry. The host took 1.7% of the CPU in the
sampled 20 s, and 7.6% over the whole run. Times of processes come from each thread's `schedstat`, and the split of the CPU time from 8 s of `perf record -a -g`, by the first matching class of each stack.

| Question | Measured | Limit, and how it is counted |
|---|---|---|
| Overhead, typical; slowest 1% | p50 104 ms; p99 201 ms | About 15 ms at p99 with free ticks: `relay`, `signing` and `apply` of the slowest 1% on an idle machine. About 100 ms with the ticks that 60% of 32 cores can pay for: two ticks of 40 ms and 20 ms of work |
| CPU per message | 587 µs (17.6 cores) | 147 µs at warm prices and about 280 µs at the prices under load: signature checks, `Apply` on 20 replicas and the agents' frames ([count](cost-results.md#the-roofline)) |
| Disk per message | 11.6 KB, 359 MB/s, the disk 46% busy | 4.4 KB: the mean payload of 220 B once on each of the 20 replicas that a message visits |
| p50; p99 by hops, ms | 1: 70; 135. 2: 98; 171. 3: 119; 208. 4: 139; 236 | |
| Phases of the mean message (106 ms) | Waiting for a tick: `submit` 37, `block_wait` 41. Work and waiting for a core: `relay` 12, `apply` 7, `signing` 7, others 2 | |
| Phases of the slowest 1% (219 ms) | `submit` 55, `block_wait` 65; `relay` 44, `signing` 30, `apply` 20, others 4 | |
| Cores per process: half; 90%; the last | 0.035; 0.091; 0.49, the leader of `hub-a` | |
| The machine's time | 62% busy, 34% idle, 1.7% waiting for the disk, 1.7% stolen | |
| The busy time | Computing 89%: signatures 25, hashing 13, allocation and GC 8, scheduler 3, other logic 40. Sending 9%. Disk calls 2% | |
| Waiting for a core | 1.18 s per second of running, over all processes; 1.15 s for the leader of `hub-a` | |
| Why the last were last | Three or four hops through a hub: 54 ms at `hub-a` and 28 ms at `hub-b`. No fault and no disk wait (`commit` is 0) | |

So messages mostly wait for ticks (73% of the mean, 55% of the tail), and ticks are long because each costs CPU. The rest of the tail is the hub leaders' wait for a core.
The order of work follows: less work per tick and message, ticks that follow the spare CPU, and leaders that avoid busy machines.

## Questions for several machines

One machine shares its cores, its disk and its clock among all processes, and has too little disk for a long run beside other work. These need separate machines:

1. How uneven are 32 and 16 two-core machines at this rate, and which process makes the last one last?
2. Do the latency and the memory stay level for 25 minutes with the real window, and through a hub's outage with that backlog?
3. Does an overloaded network of small machines refuse, or collapse?

# Results on many machines

These are the runs behind the [sizing guide](../../docs/operate/scaling.md), with builds up to 2c549c8. Most figures are from a single short run,
and the builds differed in their tuning. [multi-machine.md](../decisions/multi-machine.md) has each sizing run, and what the runs taught.

## Sizing

The `fallowmere` preset (60 ledgers, 384 processes) on 8-core machines. Rates are messages per second, and times are the p99
overhead. A rate is *sustained* here if the p99 stays under 2 s. Overloaded runs also executed every message, but late.

| Cores | Highest rate tried with p99 within 250 ms | Highest sustained rate tried | Overloaded | Limit |
|---|---|---|---|---|
| 32 | 2,000: 207 ms (25 ms blocks); 3,000 had 298 ms | 30,000: 1.5 s | 45,000: 15 s | CPU, much of it per block |
| 64 | 15,000: 238 ms (30 ms blocks) | 60,000: 763 ms | 100,000: 5.7 s | CPU |
| 128 | 40,000: 242 ms (20 ms blocks) | 60,000: 340 ms | 150,000: 17 s | Not isolated; machines were 19 to 53% idle at 150,000 |
| 256 | 60,000: 239 ms (20 ms blocks); 90,000 had 257 ms | 250,000: 438 to 705 ms, with [spreading](#spreading-load) | 300,000: 9.7 s | Probably the hub leaders' outbound bandwidth |

- 30,000 on 64 cores had a p99 of 352, 477 and 598 ms in three runs. Another set of 256 cores, with an earlier build, was
  overloaded at 200,000.
- A hub's leader sends every block to six followers. The two busiest machines sent about 150 MB/s each at 150,000 messages/s, 250 MB/s
  at 250,000, and never more than 301 MB/s, while a third of their CPU was idle.
- Much of the cost is per block, so give small machines a longer `--block-interval` and large ones a shorter one. The default is 50 ms.

Small machines deliver 30,000 messages/s, but with seconds of overhead:

| Machines | Block interval | p50 | p99 |
|---|---|---|---|
| 16 × 2 cores | 40 ms | 11 s | 45 s |
| 16 × 2 cores | 150 ms | 734 ms | 8.0 s |
| 16 × 2 cores, `GOMAXPROCS=1` | 150 ms | 717 ms | 5.5 s |
| 16 × 2 cores, `GOMAXPROCS=1`, for 420 s, during a rolling restart | 400 ms | 1.2 s | 6.1 s |
| 64 × 1 core | 40 ms | 473 ms | 4.1 s |
| 64 × 1 core, for 300 s, during a rolling restart | 80 ms | 410 ms | 3.8 s |

On sixteen two-core machines, use `--block-interval 400ms` and set `GOMAXPROCS=1` for `up` and `restart`. They were then 12 to 45% idle, which
is little slack: the backlog grows if a slow machine comes to lead several busy ledgers.

## Spreading load

A source spreads its destinations over the allowed paths whose floor is within its `spread_tolerance_ms` of the lowest. It takes those with the
fewest hops, and picks one per destination by a hash; `hopgate route` shows it. The default of 0 spreads only over equal floors. Extra floor
counts as overhead, and a message's timeout must cover it.

```sh
hopgate init --preset fallowmere --spread-tolerance 100ms    # every ledger
hopgate ledger set core-10 --spread-tolerance 100ms          # one source of a running network
```

For the `fallowmere` preset, with calculated shares and the p99 overhead of each run on 256 cores:

| Tolerance | Messages through the busier hub | With extra floor | 150,000/s | 200,000/s | 250,000/s | 300,000/s |
|---|---|---|---|---|---|---|
| 0 | 48.9% | 0% | 385 ms | 420 ms | 458 ms, 673 ms, 11 s | 25 s |
| 100 ms | 46.2% | 5% | 354 ms | 466 ms | 438, 477, 705 ms | |
| 600 ms | 44.0% | 20% | | | | 9.7 s |

The choice ignores the actual traffic, so raise the tolerance only if one hub limits the rate. In five generated networks, 100 ms took 9 to 24%
off the busiest hub's calculated load in four, and added 12% in the one whose hubs were balanced.

## Three sites

Eight 8-core machines in sites of 3, 3 and 2, with an 80 ms round trip and 1% loss each way, sustain 30,000 messages/s without a retry.

| Overhead | All | 1 hop | 2 hops | 3 hops | 4 hops |
|---|---|---|---|---|---|
| p50, ms | 555 | 322 | 498 | 721 | 931 |
| p99, ms | 1,153 | 538 | 798 | 1,057 | 1,303 |

## Faults

In the runs of this table every audit was clean, no message failed under `bench`, and every saved message settled.

| Machines | Rate | Faults | Messages | p99 overhead |
|---|---|---|---|---|
| 16 × 2 cores | 15,000 | Power loss of one machine, of all seven of a hub, and of all 16. Unsynced writes were dropped | 1,649,212 | 51 s |
| 16 × 2 cores | 15,000 | A partition and a one-way partition, 10 s each; two clocks off by +1 h and −10 min; a machine destroyed and replaced | 1,800,113 | 40 s |
| 16 × 2 cores | 30,000 | A rolling restart of all machines in 298 s, all under load. The backlog stayed level | 12,602,391 | 6.1 s |
| 16 × 2 cores | 30,000 | The machine of a hub's leader destroyed and replaced. Its 22 replicas were current 31 s after `up`. Another machine was then saturated, and the backlog grew until the load ended | 7,200,755 | 31 s |
| 16 × 2 cores | 30,000 | The same with 300 ms blocks, the default `GOMAXPROCS` and a slower disk: overloaded from the start. 80,949 further sends were never saved | 8,919,837 | Infinite |
| 64 × 1 core | 30,000 | A rolling restart of all machines in 314 s; the last six after the load. One was interrupted after 20 s and repaired with `up` | 9,000,786 | 3.8 s |
| 64 × 1 core | 30,000 | A hub's machine destroyed and replaced, and overlapping rolling restarts, many of them refused, under the [promise checker](../../docs/reference/promises.md) | 5,705,801 | Not measured |

Ten 8-core machines carried 30,000 messages/s in each run below. Every message settled, with no violation, and no audit found a duplicate forward.
A *single fault* is a wiped or rolled-back replica, or on one machine a power loss, a kill, a pause, a partition (also one-way) or a clock jump of +1 h or −10 min.

| Load | Faults | Messages | Overhead |
|---|---|---|---|
| 120 s | None | 3,601,146 | p50 134 ms, p99 284 ms |
| 30 minutes | 119 random single faults. A power loss of all seven machines of a hub, and one of all ten, for about 6 s each | 54,013,668 | p50 145 ms, p99 8.2 s, maximum 16 s. Only those two raised a second's p99 above 5 s |
| 150 s | 15 scheduled single faults, under the promise checker | 4,505,673 | Not measured |
| 165 s | All replicas of `hub-a` down for 30 s | 4,950,698 | p99 32 s if affected, else 876 ms |

After the hub's return, 83% of the extra backlog had drained in 30 s. The p99 of new messages was normal after 77 s.

## 1,000 machines

996 one-core machines ran `topology generate --ledgers 163 --hubs 4 --seed 7` (696 links, 1,010 processes, 400 MB event logs), and four
8-core machines generated 32,000 messages/s for 60 s. Twelve machines failed, at least seven of them under load: six lost power and six were
destroyed, among them a replica of every hub and a relayer. Two were started again.

All 1,920,542 messages executed and settled, 99 s after the load at the latest, and every audit was clean. The overhead was high,
before the faults too: p50 0.9 to 1.6 s and p99 13 to 17 s by shard, with 338,208 retries. The cause was not isolated. The busiest
machines ran relayers and hub replicas, so give those more than one core.

Medians per process. RSS and CPU are those of idle processes after a load. Sockets were counted on four 8-core machines, during or just after a light load.

| Process | Sockets, 60 ledgers | 163 ledgers | RSS in MiB, 60 | 163 | % of a core, 60 | 163 |
|---|---|---|---|---|---|---|
| Replica of an `edge` ledger | 8 | 8 | 55 | 43 | 0.25 | 0.15 |
| Replica of a `core` ledger | 8 | 8 | 57 | 46 | 0.3 | 0.15 |
| Replica of a hub | 9 | 9 | 113 | 87 | 0.2 | 0.2 |
| Attestor | 21 | 23 | 28 | 28 | 0.2 | 0.2 |
| Relayer | 67 | 84 | 44 | 53 | 1.5 | 1.1 |

A relayer serves about twelve ledgers, as primary or standby, in a network of any size. It connects to the signers of their links and to the leader at each end;
in a small network more of those coincide. An agent closes its connections to a ledger's followers 15 s after it has found the leader.

## Method

The machines were virtual, with AMD EPYC cores and 4 GiB per core. Their traffic went through user-space tunnels on the same
cores. Under load, about 40% of a small machine's time was in the kernel and up to 26% was stolen by the host, and machines
differ in speed. Load generators ran on further 8-core machines.

```sh
hopgate init --preset fallowmere --hosts hosts.yaml --challenge-window 15s --history-bytes 16000000 --event-bytes 48000000
hopgate bench --rate 150000 --duration 25s --warmup 5s --no-history --no-wait-settled --clock-tolerance 100ms --shard 1/4
```

The challenge window was 15 s instead of 10 minutes, and the history and event logs were smaller than their defaults. Sizing runs
had 20 to 40 s of load, which is shorter than the longest floor (55 s), so a long run may sustain less. Fault runs left out
`--no-wait-settled`. With several shards, a figure is that of the worst shard.

Every shard reads the whole event log of each ledger on its paths. Use a few large generators rather than many small ones, and an
`--event-bytes` that covers the time by which a shard may fall behind.

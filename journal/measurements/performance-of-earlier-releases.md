# Figures of 2c549c8, ea271bc and 635ed7f on one machine

This was the manual's page on performance at 635ed7f, which it calls "this release".

This page gives Hopgate's measured latency and cost on one machine, with the conditions that they depend on. [Benchmarking](../../docs/operate/benchmarking.md) defines the figures,
[scenarios](../../docs/internals/scenarios.md) measures faults and other workloads, and [sizing](../../docs/operate/scaling.md) has several machines.

The [reference network](../../docs/guide/concepts.md#latency-and-the-reference-network) and the load generator share one virtual machine: 32 AMD EPYC CPUs, 126 GiB, one
ext4 disk and loopback. Latencies are overheads: the time beyond a path's finality delays and challenge windows. Unless a section says otherwise, its
figures are of release 2c549c8, run as root.

## This release

This release takes about 2% more CPU than ea271bc. These runs alternated between the two, with the command of the [next section](#release-ea271bc), as root on one 32-core
machine. That machine did not keep up with either release, although neither used more than 20 cores. So the runs do not show whether the p99 has changed on a machine that does.
All 1,800,113 messages of each run executed, without a violation.

| Code | p50, s | p99, s | CPU during load and drain, µs per message | Retries, thousands |
|---|---|---|---|---|
| ea271bc; its first run lost CPU to the host | 21.0; 3.7; 9.0 | 43.2; 23.9; 29.3 | 1,104; 891; 896 | 420; 236; 282 |
| This release, at commit 06c6231 | 4.2; 5.1; 1.9 | 24.6; 22.4; 18.0 | 905; 916; 909 | 215; 223; 153 |

## Release ea271bc

The checks that ea271bc added, such as digests in outcomes and budgets per client, cost 5 to 7% of CPU. Where the CPU has little slack, that raises the p99 by more than half.
These runs alternated between the releases, as an ordinary user. Each had 60 s of load, 20 s of warm-up and a 15 s window, and a clean audit.

```sh
scripts/benchmark.sh 30000 60s 15s --warmup 20s --no-wait-settled
```

| Machines | Code | p50, ms | p99, ms | CPU under load, µs per message |
|---|---|---|---|---|
| One of 32 cores; its host took up to 6% | 2c549c8 | 138; 140; 134 | 296; 302; 292 | 720; 684; 689 |
| | ea271bc | 199; 185; 176 | 542; 479; 426 | 726; 715; 729 |
| Seven of 8 cores, with a 3 ms round trip; their hosts took up to 10% | 2c549c8 | 140; 165; 145 | 257; 347; 290 | 895; 876; 878 |
| | ea271bc | 158; 159; 158 | 308; 336; 347 | 939; 952; 938 |

On the one machine, disk writes rose from 26.4 to 27.1 KB per message, and the median replica's peak RSS from 111 to 123 MiB.
Two other 32-core machines with slower disks or busier hosts gave 2.7 to 26 s for earlier builds of ea271bc, and 0.23 to 51 s for 2c549c8.
One more run of each failed there while the host withheld about half of the CPU.

## Range

At 30,000 messages/s, 32 cores leave almost no slack, so the p99 depends on the machine and on its host's other tenants. Every run below had a clean audit.
Those after the first had 60 to 150 s of load and a challenge window of 5 or 15 s.

| Conditions | Runs | p99 overhead | Limited by |
|---|---|---|---|
| [The best run](#sustained-peak): root, a quiet host, a fast disk and a 2 MB history | 1 | 212 ms | The wait for blocks |
| A 32-core machine, as root | 3 | 324 to 514 ms | CPU: 23 cores were busy |
| The same, as an ordinary user | 3 | 492 to 1,670 ms | CPU, without root's [idle priority](../../docs/operate/deployment.md#one-machine) |
| Two other 32-core machines, as root | 6 | 1.1 to 15.7 s | The disk, at 650 to 780 MB/s |

## Sustained peak

The best run carried 30,000 messages/s for 45 minutes with the real 10-minute window. The *drain* followed: the time after the load in which the last messages arrive.
The host took up to 5% of the CPU under load. The history and the event log were far smaller than their defaults of 128 and 64 MiB. The run included three minutes of [reads](#reads).

```sh
hopgate up --preset fallowmere --history-bytes 2000000 --event-bytes 16000000
hopgate bench --rate 30000 --duration 45m --no-history --no-wait-settled
```

All 81,015,327 messages executed, without a retry and with a clean audit. The backlog was flat at 4.97 million. The run ended with the last
execution, when 482,659 acknowledgements were still on their way.

| Overhead, ms | All | 1 hop | 2 hops | 3 hops | 4 hops | With a window | Without |
|---|---|---|---|---|---|---|---|
| p50 | 115 | 74 | 108 | 129 | 148 | 149 | 104 |
| p99 | 212 | 177 | 209 | 219 | 215 | 234 | 194 |
| Maximum | 415 | 358 | 415 | 411 | 410 | 415 | 391 |

The p99 of each 131 s interval was 205 to 223 ms.

| Figure | Measured | Target |
|---|---|---|
| p99 overhead | 212 ms | 250 ms |
| CPU per message | 751 µs with the 20-minute drain; 20.1 cores under load. The first 25 minutes plus that drain come to 806 µs | 800 µs |
| Evidence per message, 1 to 4 hops | 118, 193, 457 and 848 B | 1,000 B |
| A replica's peak RSS, largest and median | 376 and 138 MiB. After the first minute, 221 and 97; after the tenth, 348 and 121 | 512 and 160 MiB |
| Disk | 53.9 GiB after 25 minutes, and 56.4 to 56.7 GiB in the last five; 20 KB written per message | Level |
| Network | 9.9 KB per message | |
| Idle, after a new start | 1.0 core, and the RSS sums to 13 GiB. Two minutes after the run it still summed to 35 GiB | 2 cores, 16 GiB |

## Against the baseline

```sh
scripts/benchmark.sh 30000 40s 15s --warmup 5s --no-wait-settled
```

`baseline` is df89c70, the earliest commit that runs the reference network. These alternating runs have 40 s of load and a 15 s window. Their CPU includes 54 s of drain. On a second machine of the same size they had 60 s of load and 20 s of warm-up.

| Machine | Code | p50, ms | p99, ms | CPU per message, µs |
|---|---|---|---|---|
| First; its host took up to 7% | `baseline` | 3,322; 357; 236 | 13,599; 3,277; 907 | 1,155; 1,159; 1,162 |
| | 2c549c8 | 127; 127; 123 | 242; 240; 226 | 1,094; 1,091; 1,047 |
| Second | `baseline` | 199; 180; 195 | 579; 647; 1,523 | 1,001; 918; 903 |
| | 2c549c8 | 121; 812; 122 | 988; 12,165; 687 | 810; 801; 799 |

The second machine shows no gain in p99, and may show a loss. Its disk saturates within a minute, at worst at 510 MB/s. This rate needs about 600 MB/s, and more in the first minute.

## Overhead against rate

![Overhead against rate](overhead-2c549c8.svg)

One 40 s run each, on the second machine.

| Rate | p50, ms | p99, ms | CPU per message, µs |
|---|---|---|---|
| 3,000 | 112 | 209 | 4,887 |
| 10,000 | 114 | 209 | 1,972 |
| 20,000 | 116 | 210 | 1,215 |
| 30,000 | 167 | 5,546 | 934 |
| 40,000 | 169 | 16,507 | 756 |
| 50,000 | 149 | 10,789 | 650 |

## Roofline

The roofline is the least that the workload could cost on this hardware.

| Resource | Bound | Measured at the sustained peak | Ratio |
|---|---|---|---|
| Four-hop p99 | Waiting for blocks on five ledgers: 195 ms at the interval of 50 ms, and 78 ms if all closed early | 215 ms | 1.1; 2.8 |
| CPU | 8.1 cores for batched signature checks, modelled for 50 ms blocks | 20.1 cores | 2.5 |
| Disk bytes | 216 MB/s of Raft log. The disk writes 1.7 GB/s | About 600 MB/s | 2.8 |
| fsync | The disk does at least 8,000 per second | About 1,100 flushes per second, in a shorter run | |
| Network | 4.4 KB per message: its payload for 20 replicas | 9.9 KB | 2.2 |

With a fast disk, most of the overhead is the wait for blocks, and CPU limits how frequent they can be. Much of the cost is per block, so a message costs less at a higher rate.
NATS JetStream needs about 870 µs per message to relay this workload with no verification or TLS, and ibc-go about 13,000 µs; both are
calculated from smaller measurements.

## Proofs

| Hops | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Binary proof at peak without its payload, median and largest, B | 981; 1,365 | 1,676; 2,070 | 2,357; 2,785 | 2,984; 3,452 |
| Its verification on the loaded machine, median, ms | 0.39 | 0.51 | 0.64 | 0.75 |
| Cold verification of a proof with 8, 11, 14 and 19 signatures, ms | 0.46 | 0.58 | 0.51 | 0.56 |

The first two rows come from `test/reads` during the sustained peak, and the last from `go test ./verifier -run '^$' -bench VerifyProof -cpu 1`.
Those proofs come from a registry without revisions. A revision adds its signed header, and the keys that the proof uses and the manifest lacks.
`go test ./verifier -v -run TestProofHoldsOnly` gives these sizes of one four-hop proof in this release, with two operator signatures per revision:

| Revision 0 | 200 clients added | One of its key sets rotated once; 100 times | All six rotated 10 times | 3 operator rotations |
|---|---|---|---|---|
| 1,868 B | 2,037 B | 2,279 B; 2,449 B | 3,874 B | 2,660 B |

## Reads

`test/reads` takes 50 samples per second at 30,000 messages/s. Times are p50 and p99 in ms. The targets are a p99 of 50 ms, and 1 s for the explorer.

| Network | Status of an outcome | Status of a pending message | Proof | Slowest explorer request |
|---|---|---|---|---|
| One machine, at the sustained peak | 1.2; 7 | 3.1; 16 | 1.6; 10 | 665 |
| Ten 8-core machines, 15 s window; p99 of three runs | 17 to 19 | 49 to 69 | 27 to 31 | 206 |

A pending status asks the ledgers of the path in parallel, and waits for their Raft rounds.

## The sizing guide of 2c549c8

These figures are of release 2c549c8, with the 60-ledger reference network. Rates are messages per second, and
times are the p99 of the overhead. Most come from one run of 20 to 40 s, and a long run may sustain less, so
measure your own machines. [Multi-machine results](multi-machine-results.md) has the runs.

### Sizing

For example, 30,000 messages/s on eight 8-core machines had a p99 of 352 to 598 ms in three runs. Ten such machines had 284 ms, and
had room for faults. The table gives the highest rates that were tried on 8-core machines.

| Cores in all | p99 within 250 ms | p99 within 2 s | Overloaded at | Limit |
|---|---|---|---|---|
| 32 | 2,000, with 25 ms blocks | 30,000 | 45,000 | CPU |
| 64 | 15,000, with 30 ms blocks | 60,000 | 100,000 | CPU |
| 128 | 40,000, with 20 ms blocks | 60,000 | 150,000 | Not found |
| 256 | 60,000, with 20 ms blocks | 250,000, with spreading | 300,000; 200,000 on other machines with an earlier build | Probably the hubs' outbound bandwidth |

The overloaded networks still executed every message, but seconds late.

- **Distance.** Three sites with an 80 ms round trip and 1% loss each way carried 30,000 on 64 cores without a retry. The p99 was 538 ms for one hop and 1,303 ms for four.
- **More ledgers** add processes, but hardly any cost to each. With 60 and with 163 ledgers, the median idle process of each role used 28 to 113 MiB and
  at most 1.5% of a core. A replica had about 9 sockets, and a relayer 67 to 84.

### Faults

Leave spare CPU for catching up after a fault. Both of these networks carried 30,000 messages/s, and settled every message with a clean audit:

| Machines | Fault | Delay |
|---|---|---|
| 10 × 8 cores | 119 random faults of one replica or machine in 30 minutes, a power loss of a hub, and one of all machines | p99 8.2 s, at most 16 s |
| 10 × 8 cores | A whole hub down for 30 s | New messages were on time again 77 s after its return |
| 16 × 2 cores | A rolling restart of all machines | p99 6.1 s, with a level backlog |
| 16 × 2 cores | The machine of a hub's leader destroyed and replaced | p99 31 s, and the backlog grew until the load ended |

### Measuring your machines

The sizing runs used these commands, with four shards of the load generator on further 8-core machines:

```sh
hopgate init --preset fallowmere --hosts hosts.yaml --challenge-window 15s --history-bytes 16000000 --event-bytes 48000000
hopgate bench --rate 150000 --duration 25s --warmup 5s --no-history --no-wait-settled --clock-tolerance 100ms --shard 1/4
```

The challenge window, the history and the event log are smaller than their defaults. A figure is that of the worst shard. The machines were virtual, with AMD EPYC
cores and 4 GiB per core. Their traffic went through user-space tunnels on the same cores, and their hosts took up to 26% of the CPU time.

Commit e47890b has the code that this file describes. That code is not in the product.

# Runs before the redesign

These runs were in `docs/reference/performance.md` and `docs/internals/scenarios.md` at ea271bc. Here *this release* is the code before the redesign that [cost-results.md](cost-results.md) measures.

The [reference network](../../docs/guide/concepts.md#latency-and-the-reference-network) and the load generator share one virtual machine: 32 AMD EPYC CPUs, 126 GiB, one
ext4 disk and loopback. Latencies are overheads: the time beyond a path's finality delays and challenge windows. Unless a section says otherwise, its
figures are of the previous release (2c549c8), run as root.

## This release

The checks that this release adds, such as digests in outcomes and budgets per client, cost 5 to 7% of CPU. Where the CPU has little slack, that raises the p99 by more than half.
These runs alternated between the releases, as an ordinary user. Each had 60 s of load, 20 s of warm-up and a 15 s window, and a clean audit.

```sh
scripts/benchmark.sh 30000 60s 15s --warmup 20s --no-wait-settled
```

| Machines | Code | p50, ms | p99, ms | CPU under load, µs per message |
|---|---|---|---|---|
| One of 32 cores; its host took up to 6% | Previous release | 138; 140; 134 | 296; 302; 292 | 720; 684; 689 |
| | This release | 199; 185; 176 | 542; 479; 426 | 726; 715; 729 |
| Seven of 8 cores, with a 3 ms round trip; their hosts took up to 10% | Previous release | 140; 165; 145 | 257; 347; 290 | 895; 876; 878 |
| | This release | 158; 159; 158 | 308; 336; 347 | 939; 952; 938 |

On the one machine, disk writes rose from 26.4 to 27.1 KB per message, and the median replica's peak RSS from 111 to 123 MiB.
Two other 32-core machines with slower disks or busier hosts gave 2.7 to 26 s for earlier builds of this release, and 0.23 to 51 s for the previous one.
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
| | Previous release | 127; 127; 123 | 242; 240; 226 | 1,094; 1,091; 1,047 |
| Second | `baseline` | 199; 180; 195 | 579; 647; 1,523 | 1,001; 918; 903 |
| | Previous release | 121; 812; 122 | 988; 12,165; 687 | 810; 801; 799 |

The second machine shows no gain in p99, and may show a loss. Its disk saturates within a minute, at worst at 510 MB/s. This rate needs about 600 MB/s, and more in the first minute.

## Overhead against rate

![Overhead against rate](overhead.svg)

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

## Scenarios

Times are the p99 of the [overhead](../../docs/guide/concepts.md#latency-and-the-reference-network). A message is *affected* if its path includes the faulty ledger during the fault.
Each figure is one run as root, with a build of the previous release, so expect the [range](#range) of the other figures. The second machine's
[disk saturates](#against-the-baseline). No run broke a promise or forwarded a packet twice.

| Scenario | Load or fault | First machine | Second machine | Target |
|---|---|---|---|---|
| `leader-kill` | Each hub's leader is killed | Affected: 251 ms, maximum 471 ms | 1.3 s, maximum 2.6 s | 2 s, maximum 5 s |
| `hub-outage` | `hub-a` is down for 30 s of 75 s | Affected: 31 s. Unaffected: 398 ms | 42 s; 384 ms | Drained in 30 s; 250 ms |
| `storm` | 60,000 repeated and forged packets/s at the hubs | | Affected: 408 ms | 500 ms |
| `overload`, `RATE=55000 DURATION=25` | 128,000 messages/s | | 19% refused; all others executed, with a p50 of 29 s | No loss |
| `large-payloads` | 100 more messages/s of 128 KiB | Other traffic: 700 ms | 22 s | No starvation |
| `busy-source` | 15,000 more messages/s from one source | Other traffic: 217 ms | 609 ms | No starvation |
| `generated` | A generated topology and flows | 223 ms | | 250 ms |
| `one-destination` | All messages go to one ledger | | 207 ms | 250 ms |
| `ordered-fan-out` | One source, all ordered | 210 ms | | 250 ms |
| `optimistic` | 80% cross an optimistic link | | 227 ms | 1 s |
| `four-hops` | 80% take four hops | 274 ms | 6.5 s, with an incomplete audit | 250 ms |
| `promises` | The [promise checker](../../docs/reference/promises.md) under 19 random faults | Clean, 1,201,190 messages | | Clean |
| `reads` | 50 samples/s of `status` and `proof`, and explorer requests | [At the sustained peak](#reads) | | 50 ms; 1 s |

After a hub's return, the catch-up uses all CPU for about 25 s, which delays the unaffected traffic too. With the real window and a full backlog, the p90 overhead
was normal again 42 s after the return, and the p99 after 48 s. Links are FIFO, so all traffic through a late hub waits. One replica then reached an RSS of 540 MiB.

## Recovery on a small network, before routing by link state

From `go test -v ./internal/e2e -run 'TestReroute|TestOutcome|TestOperation|TestRegistry'` on one busy 32-core machine, one run each:
4 ledgers of 4 replicas, 100 ms finality (700 ms on the bypass), 50 messages/s per stream. Every audit was clean.

| Situation | Result |
|---|---|
| The hub is killed, drops everything, or passes one packet per second | A new message executes through the bypass 2.6 to 4.4 s after the fault, and settles 1.1 s later |
| The hub drops only acknowledgements | It settles after 8.3 s |
| Every link to the destination is removed | The source settles an expired message 0.6 s after its deadline |
| Every key set is revoked | All messages in flight execute and settle within 5.4 s |
| The hub's leader is replaced, then every process is restarted | No message fails; the slowest takes 0.35 s from saved to executed |
| 100,000 races among delivery, retry, cancellation and expiry (`HOPGATE_RACE_COUNT=100000`) | 67,518 executed, 15,428 cancelled, 17,054 expired; each has one outcome, the same at both ends |

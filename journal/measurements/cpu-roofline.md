# The CPU roofline, and the price of shorter ticks

## Problem

The goal is a p99 overhead of 100 ms and 400 µs per message at 30,000 messages/s, or first 0.8 of the CPU of e47890b. Rules, evidence and disk formats were fixed, and every replica verifies for itself.
**The goal is missed.** No change of the compiler's or the runtime's settings gains 3%, and the profile has no large item that the formats do not require.

All full-size runs below were on 32 EPYC vCPUs, as an ordinary user, with an 8 MB history and a 16 MB event log. No audit had a violation. CPU is `cpu_under_load_us_per_message`.
The loads are short and include the time in which the paths fill, so the last 13 s of a load cost about an eighth more. Compare only figures of one table.

## The trade between the two figures

The commits alternated on one machine: 35 s of load with a 5 s window, one figure per run. A leader with idle cores ticks at 0.8 of its configured interval.

| Commit | `--block-interval` | p50, ms | p99, ms | CPU, µs | Against e47890b | Disk, KB |
|---|---|---|---|---|---|---|
| a29840e3 | 40 ms | 63 | 120 | 571 | 1.23 | 12.0 |
| a29840e3 | 50 ms | 79 | 155 | 549 | 1.18 | 11.4 |
| a29840e3 | 70 ms, the default | 91; 91 | 176; 185 | 472; 485 | 1.02; 1.04 | 10.8 |
| a29840e3 | 110 ms | 123 | 272 | 437 | 0.94 | 9.9 |
| 54749450 | 70 ms | 97; 104 | 188; 204 | 503; 518 | 1.08; 1.11 | 10.7 |
| e47890b | 70 ms | 96 | 167 | 465 | 1 | 10.9 |

The host took 2.2% of the CPU in the run at 50 ms, 4.7% in the second of 54749450, and at most 0.3% in the others. The machine's first run, a warm-up of a29840e3, had 314 ms and 581 µs.
So **no measured setting reaches 110 ms or 400 µs**, and 120 ms costs 23% more CPU than e47890b. Most of the difference between 54749450 and a29840e3 is probably [fewer packets](packets.md).
An earlier series, with 45 s of load and a 15 s window, had 479 and 492 µs for 54749450, and 488, 480 and 476 µs for 7a56d474 with the one change below.

At 3,000 messages/s for 25 s, **a29840e3 is not cheaper than e47890b, and its tail is longer**. I did not look for the cause.

| Commit | Cores | p50, ms | p99, ms | Median replica's RSS, MiB |
|---|---|---|---|---|
| e47890b | 6.28; 6.74 | 99; 99 | 159; 159 | 43; 43 |
| a29840e3 | 6.96; 6.69 | 100; 100 | 187; 185 | 52; 51 |

## The roofline at the prices under load

This is the merged Go profile of all processes of a29840e3, for 10 s from the 31st second of the load. It has 15.9 cores, or 529 µs per message.

| Cause | % | µs | What fixes its amount |
|---|---|---|---|
| Signature checks | 20.6 | 109 | One certificate per sender, key set and log entry on each replica, and the agents' checks ([counts](evidence-cost.md)). The tables' equations are 92 µs |
| System calls | 12.7 | 67 | Frames per tick, and the log |
| SHA-256's block function | 6.7 | 35 | The receipts, trees and descriptors of the evidence |
| S2 | 2.4 | 13 | The [disk's bytes](replica-cpu.md#disk-bytes) |
| Allocator; collector's marking | 6.0; 1.8 | 41 | Queue chunks are a ninth of the allocator's time, and no other caller but the frames has a fortieth |
| Copies | 3.9 | 21 | A payload in the frame, the log, the batch or the history, and the inbox |
| Everything else | 45.9 | 243 | Decoding, the state machine, signing, TLS, Raft, the API and the scheduler |

The first three rows are library or kernel code whose call counts follow from the formats and the ticks: **211 µs**. With the 60 µs of a warm `Apply` on 20 replicas ([count](cost-results.md#the-roofline))
the bound is about **270 µs**. By phase, `Prepare` has 165 µs and `Apply` 133, of which sealing has 46, sends 22, decisions 22 and settlements 14.

Reaching 400 µs would take 129 of the 318 µs outside those rows. In a profile of 14 ledgers with 43,000 samples, no function of the gateway had more than 0.6% outside hashing.
What remains is therefore a change of the formats, such as [groups of packets](evidence-cost.md#not-built), or longer log entries, which need fewer certificates and delay a failover.
For 100 ms the ticks must be shorter than at the setting of 40 ms, which already costs 571 µs.

## Options

Whole runs differ by 3%, which hides these effects. So six or seven networks of 14 ledgers ran at the same time on the 32 cores, each with one variant, at 7,000 or 6,000 messages/s for 45 to 70 s.
Two of them had no change, and differed by at most 1.2%. A cell has the CPU of the last 19 s against their mean, once per run.

| Option | CPU, % | Decision |
|---|---|---|
| Profile-guided optimization with the merged profile of 14 ledgers | **+10.6; +10.4** | Rejected |
| The same without the frames of SHA-256 and SHA-512 in the profile | +1.2; +0.4; +0.2 | Rejected. The replay gained 0.8 and 1.5%, and a build took 213 s of user time instead of 101 |
| A replica's heap grows by at least 48 MiB between collections | +5.1; +0.5 | Rejected: 25 MiB more in the median replica |
| The heap goal follows the peak of the live heap, with a half-life of two minutes | −0.2; −1.1; −1.0 | Rejected: within the noise |
| Queue chunks allocated without zeroing | +0.2; +0.4; −1.2 | Rejected |
| `MADV_HUGEPAGE` for a replica's heap | −2.9; −2.6; −2.3; −2.1; −2.9 | Rejected, see below |
| Huge pages with the 48 MiB | −1.9; −5.2 | Rejected |
| Huge pages with a held goal of 2.5 times the peak | −2.6; −2.1; −3.2 | No better than huge pages alone |

`experiments/replica-cpu/runtime-settings.patch` has all but the first two, behind environment variables.

**The profile-guided build was slower because hashes allocated.** With a hot profile, the compiler no longer inlines the constructor of SHA-256, so the digest and its input escape to the heap, in `sha256.Sum256` too.
The replay made 11.0 million allocations instead of 2.7. `go tool pprof -proto -hide='^crypto/.*sha(256|512)'` removes that. My first repair, `//go:noinline` on `shorthash.Sum` with `-prune_from`, did not.
I had expected 3% from the repaired build.

**Huge pages** remove 86% of the page faults. At full size they had 473 and 476 µs against 488, 480 and 476, no gain in the last 13 s, and a p99 of 180 and 186 ms against 172, 173 and 177.
That does not pay for a heap that is mapped in advance, for the kernel's compaction in a page fault, or for turning the advice off in an idle process. The [earlier removal](host-measures.md) stands.

| Smaller option | Measured | Decision |
|---|---|---|
| The key tables skip the coordinate that only an addition reads, and a table's conversion shares its factor with the inversion | The replay, which builds many tables: −1.9, −0.8 and −2.0%, but its unchanged `Apply` fell as much. One certificate: −0.2, −0.5 and +0.5% | Reverted (a29840e3 has it): 8 of about 420 multiplications fewer per check, but its gain is not proved, and it leaves a coordinate undefined |
| `shorthash.Sum` reads the library's state through a pointer | 154 to 163 ns instead of 159 to 167; the block function alone takes 120 | Rejected |
| Affine additions with shared inversions for the tables | 412 multiplications against 405 [calculated] | Not built |

## Arenas and runs

- **An arena per log entry** is built for packets, hops, trees and headers. Recycled chunks and frames are not: allocating them is 0.7 and 0.4% of the CPU of 14 ledgers, and chunks without zeroing gained nothing.
  A missed reference to a recycled chunk would change a stored message.
- **Applying by runs** is not built. The limit checks and the route of a send, which a run could share, are about 1.2% of that CPU. The rest of a send, a decision or a settlement is its own hashes, record and event.
  One record per run would also change the disk format.

The load generator with its SDK takes 1.1 to 1.3 cores, which the figures do not include. I did not change it.

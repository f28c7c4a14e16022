The figures in this file are of commit e47890b. Its [storage](../decisions/storage-port.md), [runtime](../decisions/runtime-port.md), [block schedule](../decisions/block-schedule-port.md) and linked checkpoints are in the product.
Its congestion control, sublinks, follower forwarding and leader balancing are not.

# The cost after the redesign

Every run of the final measurement on two fresh virtual machines with 32 AMD EPYC cores, as an ordinary user. None was repeated or left out. `docs/reference/performance.md` has the
method, and [earlier-results.md](earlier-results.md) the runs before the redesign.

## dda2e35 against 2c549c8

Each round ran 2c549c8 at both rates, and then dda2e35 at both rates and with `--block-interval 40ms`. Cores are `cores_during_load`, which both commits report. It includes the
warm-up, in which the paths fill, so it is below the steady figure. Idle time, I/O wait and stolen time are the machine's, from the end of the warm-up to the end of the load.
RSS is the largest peak and the median replica's. No message was refused or failed.

| Load | Code | Round | p50, ms | p99 | Maximum | Cores | Disk, B per message | RSS, MiB | Retries | Idle; I/O wait; stolen, % |
|---|---|---|---|---|---|---|---|---|---|---|
| 30,000/s, 60 s | 2c549c8 | 1 | 77,857 | Infinite | Infinite | 16.46 | 32,562 | 506; 148 | 488,661 | 4; 5.4; 47.4 |
| | | 2 | 5,595 | 23,069 | 28,295 | 18.31 | 30,388 | 485; 125 | 260,331 | 3; 32.5; 1.2 |
| | | 3 | 6,668 | 26,821 | 36,733 | 18.20 | 29,760 | 432; 126 | 243,470 | 8; 25.9; 4.9 |
| | dda2e35 | 1 | 115 | 483 | 849 | 16.52 | 10,652 | 203; 80 | 0 | 26; 14.3; 0.2 |
| | | 2 | 96 | 167 | 239 | 15.12 | 10,820 | 193; 79 | 0 | 41; 1.5; 0.4 |
| | | 3 | 96 | 168 | 312 | 15.50 | 10,826 | 196; 79 | 0 | 39; 2.5; 0.6 |
| 3,000/s, 30 s | 2c549c8 | 1 | 118 | 302 | 442 | 11.94 | 58,250 | 145; 63 | 0 | 49; 1.4; 10.4 |
| | | 2 | 111 | 291 | 410 | 8.58 | 57,749 | 143; 63 | 0 | 70; 0.4; 0.0 |
| | | 3 | 111 | 295 | 425 | 9.34 | 57,813 | 146; 63 | 0 | 66; 0.5; 0.7 |
| | dda2e35 | 1 | 99 | 158 | 221 | 7.03 | 19,105 | 90; 44 | 0 | 73; 0.1; 0.1 |
| | | 2 | 98 | 157 | 186 | 5.93 | 19,094 | 93; 44 | 0 | 76; 0.1; 0.0 |
| | | 3 | 98 | 158 | 227 | 6.72 | 19,045 | 94; 44 | 0 | 74; 0.1; 0.0 |
| 30,000/s, 40 s | dda2e35, 40 ms | 1 | 76 | 240 | 571 | 19.99 | 12,216 | 190; 77 | 0 | 22; 1.3; 0.3 |
| | | 2 | 86 | 354 | 2,222 | 18.79 | 12,145 | 212; 77 | 0 | 27; 1.5; 2.7 |
| | | 3 | 70 | 184 | 330 | 18.90 | 12,316 | 199; 76 | 0 | 25; 1.3; 0.3 |

The first run of 2c549c8 left 293,084 messages unfinished 60 s after the load, and its audit counted 103,919 violations. I did not record their rules. Every other audit was clean.

| Target | Result |
|---|---|
| Half of the disk writes | Met: 0.36, or 0.41 of the 26.4 KB that 2c549c8 writes where it keeps up |
| 0.65 of the CPU | **Missed**: 0.85. 2c549c8 did part of its work after the load, so this overstates the ratio. Against its 700 µs elsewhere it is 0.74 |
| Half of the cores at 3,000/s | **Missed**: 0.72. `low-rate-cost.md` has the bottleneck |
| p99 of 180 ms in the median run, and 250 ms in the worst | Met, and **missed**. In the worst run, the slowest 1% spent 302 ms in `commit` |
| A setting with 120 ms | **Missed** |

One sample of 8 s in `block-schedule.md` had 106 ms at 40 ms ticks, and that did not reproduce. This machine had 22.0 to 24.4 busy cores at that setting, against 21.2.
I did not record the stages of those runs. The governor may have doubled some leaders' intervals, but that is a guess.

In the plot, these runs' busy cores are 32 times the share that is not idle, I/O wait or stolen. At the default that is 19.0, 18.3 and 18.5, of which the generator takes about 1.2.

## Workloads at 5cb8165

On a second machine, with `-runs 1 -seed SEED -window 5s -drain-timeout 60s`, and `-duration 10s` or, for bursts, `-recovery 2s`. The warm-up is 15 s, so the longest paths
were not yet full. Each cell has the seeds 11, 12 and 13. Every audit was clean, with no retry, refusal or unfinished message. At most 1% of the time was stolen.

| Scenario | p99, ms | After the burst | Cores | Largest RSS, MiB | I/O wait, % |
|---|---|---|---|---|---|
| `four-hops` | **261**; 182; 200 | | 16.0; 12.5; 13.2 | 187; 264; 179 | 1; 2; 2 |
| `through-hubs` | 179; 173; 168 | | 12.2; 12.1; 11.7 | 193; 219; 185 | 1; 2; 1 |
| `ordered-fan-out` | 198; **253**; 171 | | 6.8; 4.6; 6.8 | 253; 364; 258 | 1; 1; 1 |
| `large-payloads` | 182; 182; 170 | | 14.4; 13.8; 13.8 | 226; 313; 211 | 4; 4; 5 |
| `burst` | **5,229**; 272; 227 | **4,656**; 200; 175 | 16.8; 16.6; 15.7 | 434; 409; 264 | 2; 2; 2 |
| `burst-to-one` | 214; 203; 183 | 177; 161; 158 | 10.7; 9.1; 9.3 | 261; 442; 257 | 3; 2; 1 |

| Miss | Stages of the slowest 1%, ms |
|---|---|
| `four-hops`, seed 11 | `block_wait` 89, `submit` 58, `relay` 49, `apply` 33, `signing` 30 |
| `ordered-fan-out`, seed 12 | `block_wait` 87, `submit` 60, `apply` 45, `signing` 30, `relay` 28 |
| `burst`, seed 11 | `relay` from `hub-a` to `rollup-01` 2,495, and there `ordering` 2,228 and `reading` 360. Every second of the burst missed, while the machine was 26% idle |

## The sustained run at 5d5d56a

`docs/reference/performance.md` has its figures. It costs more than the short runs: 18.0 cores, of which the replicas take 16.1. The median of the seconds' p99 was 160 to 169 ms in each
two minutes until the first windows ended, and 175 to 218 ms afterwards. The slowest 1% spent 62 ms in `block_wait`, 57 in `submit`, 41 in `relay`, 27 in `signing` and 17 in `apply`.
A scan of the data directories every 30 s, one profile and a minute of reads ran beside it.

Profiles of a sample of the replicas, in percent of their CPU. The samples differ, and so does their share of leaders:

| | Signatures | `Admit` | `Prepare` | `Apply` | SHA-256 | System calls |
|---|---|---|---|---|---|---|
| ebab9a4 after 30 s, with a 5 s window | 17 | 7 | 31 | 31 | 12 | 9 |
| This run after 16 minutes | 22 | 14 | 25 | 24 | 10 | 11 |

`Admit` verifies each delivery by itself on the leader's event loop, so it is the first lead for both CPU and `relay`.

The data took 34 GiB after 4 minutes, 53 after 12 and 69 after 25, against 54 for 2c549c8. After 7 minutes, 19 GiB of it were logs. The load generator's peak RSS was 8.5 GiB.

## The roofline

[A later count](cpu-roofline.md#the-roofline-at-the-prices-under-load) has the prices under load.

| Part | Count | Price | Cores |
|---|---|---|---|
| Signatures | 115,000 checks/s, modelled for entries of 1 s (`hash-linked-checkpoints.md`) | 14 µs in a batch | 1.6 |
| `Apply` | 30,000 messages/s on 20 replicas | 3 µs, for an ordered message at its destination (`early-messages.md`) | 1.8 |
| Frames from and to agents | 14,000 writes/s, counted at 3,000 messages/s (`wake-ups.md`) | 70 µs with the read and the scheduler | 1.0 |

The sum is 4.4 cores, or 147 µs per message, against 517 measured. It leaves out hashing, decoding, replication, storage and the API, and its first two prices are with warm caches.
The former design's bound was 8.1 cores for signatures alone, so the bound has fallen further than the cost. The disk is nearest to its bound: 8.2 of 10.8 KB are the log (`disk-writes.md`).

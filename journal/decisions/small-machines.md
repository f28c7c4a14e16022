Commit e47890b has the code that this file describes. That code is not in the product.

# Real two-core machines

## Problem

[Load balancing](load-balancing.md) had been measured only in emulation, and the log's direct I/O had never met a power loss.

All runs used 659cb71 as an ordinary user: the reference network at 30,000 messages/s, a 5 s window, 16 MB of history and 48 MB of events. The machines were virtual,
with user-space tunnels on their own cores. One generator ran on an 8-core machine. Idle and stolen time come from each machine's `/proc/stat`. Clocks were set
first, and drifted by up to 34 ms in 20 minutes, which moves time between stages.

## Latency

Each run has 120 s after a warm-up of 15 s. The first three followed each other on one network.

| Machines | Seed | p50, ms | p99, ms | p99 of four hops | Retries | Idle | Stolen | Audit |
|---|---|---|---|---|---|---|---|---|
| 32 × 2 | 1 | 117 | 249 | 303 | 0 | 34 to 56% | Up to 9% | Clean |
| 32 × 2 | 2 | 121 | 248 | 305 | 0 | 37 to 60% | Up to 4% | Clean |
| 32 × 2 | 3 | 121 | 233 | 267 | 0 | 37 to 59% | Up to 5% | Clean |
| 16 × 2 | 1 | 11,043 | 80,871 | 86,311 | 104,078 | 10 to 22% | 4 to 9% | 6 `no_outcome` |

**32 × 2** meets 250 ms with almost no margin. The slowest 1% spent 60 to 91 ms in `relay`, 58 to 70 in `block_wait`, 52 to 59 in `submit`, 33 to 55 in `signing` and 16 to 20 in `apply`.
The largest single cause in the two worse runs was `signing` at `hub-a`, with 40 and 37 ms. The machine that led `hub-a` afterwards was the least idle in all three.

**16 × 2** collapsed, although emulation had given 349 to 453 ms with f63a2a3. We did not separate the build from the machines.

- The load began about 5 s after the processes started, while the previous network was stopping. The first second already had a p99 of 2.3 s. The power-loss run used 16 other machines at the same time.
- In the first five seconds the largest stage was `relay` into `hub-a`, and then `submit`. Over all messages, `submit` took 11.6 s and `relay` 4.6 s.
  The slowest 1% spent 57 s in `submit`, mostly at `core-23` and `edge-20`, and 16 s in the `relay` of `core-10->hub-a`.
- Every machine averaged at least 10% idle CPU, so flow control may have held more than the CPU required.
- The machines logged 556 handovers and takeovers. On the two with the most, 231 of 246 were takeovers of a link's claims.
- The six messages without an outcome were in flight when the 60 s drain ended. `hopgate status` later showed each as executed.

## Power loss

The promise checker offered 30,000 messages/s for 75 s to another 16 × 2 network, once. Before the faults its machines were 7 to 23% idle, with 4 to 11% stolen.
After about 25 s, four machines lost power, among them both hub leaders'. From about 42 s all 16 did, one after another within 12 s, and they restarted together at 57 s.
This fault drops unsynced buffered writes. It keeps completed direct writes and tears no 4 KiB block, so it cannot show a missing sync of the log.

Every process started again. Of 2,252,482 sends, 2,075,579 executed. 175,367 were refused as `overloaded`, 137 as `deadline_too_short` and 3 as `internal`, which we did not explain.
The checker compared 62,556 digests, verified 9,843 proofs and read 1,511,089 inbox entries again.

The verdict was `violated`, by one rule: 389 `status_malformed`. The examples were sent before the first fault. The probable cause, from reading the code, is that
`Client.locate` set `At` only while following an attempt, so a message that was still queued at its source had no location.
ef32f11 sets that location; the run was not repeated.

## Not run

A fault run on 32 × 2 never started, because its `--drain-timeout` lacked a unit. Lost and slow machines, generated topologies, the 25-minute run, 64 × 1, 1,000 × 1 and
300,000 messages/s remain unmeasured.

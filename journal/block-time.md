# Block time, and the cost of a block

## Problem

Finality, deadlines and challenge windows depend on block time, so one wrong clock, the leader's included, must not move
it. With correct clocks a block's time must not precede its transactions, and no block may be applied early. Everything
between finality and the certified publication is overhead, and about 8,400 times per second some replica handles a block.

## The quorum's clock

Every frame between members carries the sender's clock and an echo of the receiver's monotonic time. That bounds the
sender's clock from both sides, whatever the delays were. Bounds are kept against the monotonic clock, widened by 200 ppm,
intersected with new samples, and replaced when a sample contradicts them. The leader takes the median of the lower and of
the upper bounds. Followers use a lower bound of the leader's result.

| Option | Result |
|---|---|
| The leader's clock | One wrong clock moves everything. `TestOneWrongClock` fails |
| The median of one-way samples | Not built. It is low by the network delay, so a block's time can precede its transactions |
| The leader's clock, clamped to the median's bounds | Exact with correct clocks. But a leader whose clock is ahead runs at the upper bound, early by a one-way delay, and the next leader's time steps back. Seed 492 of `TestRandomFaults` (1 of 3,000) found a read that missed an applied block |
| The same for block times, but finality at most 2 ms beyond the lower bound, and reads wait up to the upper bound plus 3 ms | Chosen. The same 3,000 seeds pass |

The price: where the one-way delay exceeds 2 ms, the leader applies late by the difference, and followers by one more
one-way delay.

A read confirms the commit index with Raft's ReadIndex, and then waits only for the blocks up to that index that are final
by the upper bound. Waiting for the index itself would cost the whole finality delay, up to 12 s. So reads rely on all
clocks but one being synchronized. The log and the state do not.

## The cost of a block

`BenchmarkSocketsAndFiles`: 5 replicas and one agent in one process, mutual TLS on loopback, ext4, 25 blocks per second of
four 1 KB transactions, finality delay 400 ms, `GOMAXPROCS=2`. CPU is for all six, the agent's submissions included. The
three variants ran side by side, three times, on a shared machine.

| Variant | CPU per block (µs) | Finality to agent, p50 (µs) | p99 (µs) |
|---|---|---|---|
| One append and fsync per block | 4628, 4569, 4645 | 1134, 1094, 1083 | 1767, 2211, 1851 |
| Three blocks per append and fsync (chosen) | 3482, 3514, 3508 | 1076, 1129, 1137 | 2046, 2516, 1988 |
| The same, with `Prepare` inline for small blocks | 3378, 3491, 3467 | 1130, 1112, 1094 | 2116, 1796, 2185 |

An idle replica used 1.4 to 2.2 ms of CPU per second, which would be 0.5 to 0.75 cores for 334. With `GOMAXPROCS=32` the
first variant took 6.6 to 6.8 ms per block and 3.3 to 4.3 ms per idle second; with 1 it took 3.4 ms, at a p50 of 2.1 ms.

The same work in the simulator, without system calls, takes about 0.2 ms per block (`BenchmarkBlock`, first variant). The
cost is wake-ups and system calls, not computation. Hence:

- **Blocks share appends.** A block's time is fixed when it is closed, and it only has to be committed before finality. So
  the leader holds blocks for up to 80 ms (120 ms with longer finality delays). That saves 24%. It leaves that much less
  slack for a slow fsync, and a leader's crash loses that much more of what it had admitted but not confirmed.
  A `Config.ReplicationInterval` of 1 ns turns it off.
- **Inline `Prepare`** gained about 2%, and would put signature checks in the way of other blocks' finality. Rejected.

These were in the first version, so their separate gains are not measured:

- The commit index travels with the next append. It gets a frame of its own only 170 ms before a block's finality.
- Only threshold minus 1 followers sign, unasked, and only while there is a subscriber. With 7 replicas a block costs 4
  signatures, 3 signature frames and 4 Raft frames (`TestFramesAndSignaturesPerBlock`).
- The leader does not verify its followers' signatures, except the first under each key, which catches a wrong key file.
  Members are authenticated and not Byzantine, each signature names its digest, and receivers verify every certificate.
- Log writes run off the actor's thread, so an fsync does not delay a block that is final.
- There is no tick. A follower's election timer is moved only when it fires.

## Several wrong clocks

Thirty minutes of faults on ten machines gave 177 `negative_overhead` violations in 54 million messages. The machines' clocks were from 33 ms behind the
generator's to 69 ms ahead. A member that is silent for 3 s leaves the median, which then steps by the gap between two clocks, and a block that was stamped
before a forward step is final early in true time. With the clocks set equal, a third of the same schedule gave none in 17.6 million, where about 58 were
expected. Not built: slewing the quorum's time, or a monotonic minimum wait per block that survives a leader change.

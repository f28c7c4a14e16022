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
by the upper bound. Waiting for the index itself would cost the whole finality delay, up to 12 s. "Several wrong clocks"
below has the later changes to the median and to this bound.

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
generator's to 69 ms ahead. A member that was silent for 3 s left the median, which then stepped by the gap between two clocks, and a block that was stamped
before a forward step was final early in true time. With the clocks set equal, a third of the same schedule gave none in 17.6 million, where about 58 were
expected.

The load generator compares a message's latency, on its own monotonic clock, with the sum of the finality delays and windows. So two properties are
needed: no transaction is applied within the finality delay of its admission, and block time does not gain on true time between any two blocks. The ledger's
tests and the simulator now check both. The old code failed 188 of 200 seeds of `TestRandomFaultsWithSkewedClocks`, 72 of 200 of `TestRandomFaults` (one
wrong clock; the first check has no tolerance) and 31 of 90 simulator seeds. The new code passes 3,000, 3,000 and 1,000. Another 30 minutes on ten machines, with clocks 76 ms apart, had no violation in 54 million messages.

| Option | Result |
|---|---|
| Slew the time | Not built. 2 ms per 10-minute window is 3 ppm, less than clocks drift, and a correction of 100 ms takes 8 hours |
| A monotonic minimum wait per block | Not built. It protects no window |
| Keep silent members' last samples in the median | Not built. After a correction of all clocks, old samples count as wrong clocks |
| Inherit the time, and clamp it to every value that the median of all members can have | Chosen |

- **The clamp.** With rank k = (n − 1) / 2 and u unknown clocks, the median is between the known clocks of ranks k − u and k. With constant offsets that
  interval always contains it, so nothing steps. Using the lower median also removes the overhead of an even group, which stamped blocks by up to the
  upper median and applied them by the lower one.
- **One outlier counts as unknown.** Otherwise one clock that jumps across the median moves it to a neighbor.
- **A forward step is delayed for finality.** It applies to block times at once, and to finality when the earlier blocks are final anyway. Likewise, reads
  keep the bound from before a backward step, because a partitioned follower still applies blocks by the old time.
- **Without an inherited time**, a leader has samples of all members from its recovery poll. It uses the slowest clock less 50 ms for finality, for one
  finality delay. A new ledger counts absent members as ahead, so their arrival can only step the time back.

What failed on the way:

| Version | Failure | Change |
|---|---|---|
| One period for the delays of finality and of reads | With clocks 60 s apart, the first block waited more than 20 s | Two periods |
| A leader's frames had the ledger's time instead of its wall clock | Seed 496: a restarted replica was elected without a sample of the old leader, and stepped by 24 s | Frames have both |
| Each leader started the delay of a step again | Seed 69: with frequent elections, finality lagged for 28 s | The pending step is inherited |
| A new ledger started at the median's lower bound | Seed 207: one delayed frame, then a step of 3.2 ms | The first second uses the upper bound |
| The same second after a restart | Simulator seed 574, latency up to 30 ms: 12 ms ahead of the time before the restart | Only in a new ledger |

What remained, and how the tests allowed for it until "Restoring the checks" below:

- After a restart of the whole group the median is known only to within the network delay. The simulator's check of windows adds the injected latency.
- With clocks 60 s apart, a new ledger whose member started late stepped back by 21 s and waited that long, beyond the test's timeout (seed 573). The test's
  greatest spread is 5 s.
- The audit's `window_shortened` compares two ledgers' block times. With ledgers 137 ms apart and a finality delay of 100 ms, it reported 999 ms for a window of
  1 s (simulator seed 871, offsets of ±100 ms). The simulator uses ±50 ms.
- A real forward step of the median shortens the open windows.

Finality delays of 3 and 12 s in the fault test also found a crash that has nothing to do with clocks, in 35 of 200 seeds. A full pipeline held Raft's apply responses
while their entries were applied and compacted, and the next campaign failed an assertion. A response is now released when its first entry is applied.

### Review of the relaxed tests

The first three allowances above were added after failures. A model that did not write the change read the code and ran each test without its allowance.
None hides a wrong outcome, a loss or an early finality. Each hid a smaller limit. All three are removed now.

| Allowance | Run without it | Verdict |
|---|---|---|
| The window check adds the injected latency | 1 of 90 seeds fails: seed 52 gains 4 ms, against 3 ms | Accepted. A window really is that much shorter, but no protocol can measure a remote clock better than the network delay. The allowance is wider than its reason: up to 30 ms, on every ledger, for the rest of the run. The ledger's own test keeps 3 ms, and the check of finality since admission has no tolerance |
| Clocks are at most 5 s apart | With 60 s in all of 200 seeds, every safety check holds. Seed 45 exceeds a timeout, and converges within 60 s more | It hides a real delay: a backward step stops finality for the step's size, and at 5 s no such wait can reach the test's timeouts of 10 and 20 s. A large step needs several wrong clocks, which is outside the trust model. Accepted, but the test is weaker against the delays in the table of failures |
| The simulator's offsets are ±50 ms | With ±100 ms and a tolerance of 100 ms in `window_shortened`, seed 871 and nine other skewed seeds pass | It hides a false report of the audit, not a short window: the receiver measures the window on its own clock. `--clock-tolerance` does not apply to this rule. Untested: with ledgers more than 250 ms plus the finality delay apart, the destination refuses a genuine message with `window_open` until the clocks agree or it expires |

## Restoring the checks

A fault test that fails needs a fix of the system, so the three allowances went: the simulator's offsets are ±100 ms, its window check is 3 ms
whatever the latency, and the ledger's test has clocks 60 s apart. With only that change, 7 of 1,000 simulator seeds failed (five gained 4 to 9 ms, two
reported `window_shortened`), and so did ledger seeds 573 and 45. With the fixes below, simulator seeds 1 to 20,000 pass, and 3,000 seeds each of
`TestRandomFaults`, `TestRandomFaultsWithSkewedClocks` and the new `TestRandomFaultsWithMaxClockSpread` (60 s in every seed). All 15 planted bugs are caught.

### The time after a restart

The review's "no protocol can measure a remote clock better than the network delay" was true but missed the point: the group had measured
better before, and had forgotten it.

| Option | Result |
|---|---|
| Resume from the median's lower bound and never step forward | Not built. Every restart loses up to one delay for good, and drift needs forward steps |
| Close no block until the samples are precise | Not built. It halts a ledger on a slow network |
| Each replica stores its own offset | Not built. A replica with an empty disk can lead next |
| Every block stores block time minus each member's wall clock | Chosen. Raft and snapshots carry it. 1 byte plus 2 per member with clocks within 1.27 ms, and 3 within 163 ms |

A correction changes only when a sample contradicts it. A new leader adds its own to its wall clock and clamps the sum to its measured or inherited
bounds, so a stale one is no worse than none. Frames now also carry the offset of block times, because on a slow network the time for finality is below it, and
the inherited upper bound was too. Blocks and the state's metadata have version 2; version 1 stays readable.

`TestRestartsOnSlowNetworkShortenNoWindow` has unequal delays of up to 30 ms. Without the corrections all 16 seeds gain 5.9 to 30 ms; with them at most 3 ms.
With those delays from the ledger's first start, they gain 3.1 to 18.6 ms: there is no precise sample to store, and unequal delays cannot be told from an offset.
The simulator's ledgers start on a fast network, and its check has no allowance for this.

### The start of a new ledger

Seeds 573 and 45 both timed out on the first block: the first leader set the time without a sample of every member, and stepped back when one arrived. A leader
without an inherited time now waits for absent members if their clocks could move the median by more than 250 ms. The wait ends after 3 s, or one dead
member and one wrong clock would halt a new ledger. A member that starts later than that still causes the step. Slewing backward steps was not built.

### The audit's window

| Option | Result |
|---|---|
| A tolerance between the two ledgers | Not built. It hides a window that is short by that much |
| Log the stored claim time with the acceptance | Not built. The audit would trust the value that it checks |
| The receiver logs `Claimed` and `Accepted` per checkpoint, and the audit subtracts the receiver's block times | Chosen |

The sender's finality delay no longer counts towards the window, and a hop without an accepted claim is a violation. The new
planted bug, a window that starts at the sender's time, satisfies the old rule by construction; seed 7 catches it.

### Ledgers that are far apart

The untested case cost more than time. With the sender 10 s ahead, the receiver accepted the batch one window after its claim, and then refused the packet, and
each retry, by the sender's time. A claim now matures one window after the later of the two times, so that message is only late. The protocol's unit tests had used
the height as a checkpoint's time, up to 2^50; they now use the link's start time, and have a case for a later one.

A destination further down the path that is far behind still refuses, which is its protection against a hub that skips the window. Holding the batch there was
not built: one sender's wrong clock would block a hub's link for all sources. `distant_clocks_test.go` shows that the message then executes once when the clocks agree, or else expires
and settles.

### Review of the restored checks

A model that wrote none of it read bac755b, 9da0407, a47b2ab, 7bf259d and df20978. Verdict: accepted, after two corrections. No seed, timeout, limit or
workload of a fault test changed. The values from before the relaxation were never committed, so they were compared with this file.

| Change | Verdict |
|---|---|
| The simulator's 3 ms and ±100 ms; the ledger test's 60 s | As strict as before, with the same seeds. `TestRandomFaultsWithMaxClockSpread` is stricter |
| `window_shortened` from the claim | **Not as strict.** It passed a batch within one window of its checkpoint's time if the claim was older, and called a short hop unverifiable if the claim was pruned. The old rule reported both. Since a47b2ab the receiver meets the old rule at any clock offset, so the audit now applies both. The valid history with a receiver 60 s behind is now 1,000 ms behind, the fixture's margin, and 1,001 ms is a violation |
| Checkpoint time 1 in the tests of `protocol/optimistic` | **Weaker.** With equal times they could not notice a claim that is stored or listed with another one's time. The times are the heights again, and the link's clock starts at 2^50 |
| `StartLog(rollup, 3)` instead of 1 | Equivalent. The fixture has one block per event, and `Claimed` and `Accepted` now precede message 1's decision |
| Clock corrections | No fault found. A stored correction is clamped to the inherited or measured bounds and then to the median, and moves finality by at most 2 ms. A leader that waits for samples is not current, so it serves no read without a clock |

With both rules, simulator seeds 1 to 60 and 871 pass. So do ledger seeds 45 and 573 of both skewed tests. The 20,000 and 3,000 seeds and the planted bugs
were not run again. One limit remains: checkpoints with equal times are all audited against the first one's claim.

# Porting the block schedule and entries of several blocks

## Problem

[block-schedule.md](block-schedule.md) describes the schedule of e47890b. That commit changed the block format in place, and preceded the proven index, term spans, the paged admission scan and
the wait for witnesses. Each of those assumed one block per log entry. It also committed the state inside an entry.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| A state commit inside an entry | Never. An expired commit timer waits for the end of the entry | A stored offset (e47890b). The proven index covers whole entries, so the state could keep blocks of an entry that a restore drops, and then skip the first blocks of its replacement |
| An entry's work | At most 24 MiB by the admissions' estimates. While work is left over, each regular block also counts the work of the last applied one | One entry per block while work is left over: more fsyncs and smaller signature batches just when the CPU is short |
| A graceful stop | It waits up to 1.5 s for the end of the entry, and commits | No commit: up to 45 s of log to replay. Applying the rest early: a quick restart would serve blocks that are not final |
| Before rules version 4 | The same ticks, with one regular block per entry. Consecutive entries still share an append | Keeping the old proposer beside the new one |
| The group of `Prepare` before rules version 4 | One block | Several entries, as before: between the activation and its `Apply` on the leader, covers would depend on each replica's grouping |
| Which transactions can be overtaken | Only those that say so. The zero `Timing` is a barrier | All (e47890b): a delivery could pass the evidence of a rollback |
| `PrecedesService` and `ClockLag` | A change ends the entry | Values per block: the proof of an entry would be partial |

## What failed

- I first assumed that a commit only had to skip the inside of an entry. A busy replica is nearly always inside one, and its timer started again each time, so it hardly ever committed.
- A signer wakes at its next regular block. An entry without blocks, such as a barrier, counted as one with the finality time 0. Behind an interim block it set a timer of 1 µs until that block was final.
  No assertion failed. The tests of `internal/virtualnet` took 515 s of CPU instead of 56 s.
- A leader's read lease took the entry of the first block that is not due as the end of the due ones. An earlier block of that entry can be due.
- `TestDeliveryThatWaitsForFinalityPreventsService` restarted a ledger 1 s after a send, when the delivery was still in the open entry. It now waits 2 s.
- An entry is a larger frame. On a link of 96 KiB/s, 190 ms of a load of 320 KiB/s take about an election timeout, so the test of queued appends now sets a span of 100 ms.

## Results

8 ledgers with 48 processes, 4,000 messages/s for 35 s, a 3 s window. Each build had 4 cores, in rotation, on a machine with a load average of 48 to 64. The port includes the gateway's timing, the
producers' ticks, the agents' changes and linked checkpoints, so this is not the schedule's gain by itself.

| Build | p99, ms | CPU under load, µs | Mean `block_wait` plus `submit`, ms |
|---|---|---|---|
| 4d697d5, before the port | 430; 339; 383 | 513; 479; 608 | 105; 80; 87 |
| The port | 172; 168; 550 | 439; 374; 424 | 74; 74; 163 |
| e47890b | 175; 172; 181 | 419; 337; 452 | 74; 74; 73 |

In the port's third run, `apply` took 29 ms instead of 7 ms and the governor lengthened the interval. Other work probably shared its cores; I did not establish that.

## When the CPU is short

The same load on 2 cores per build, which other work also used (load average 127 to 175). Every message executed in every run.

| Build | p99, ms | CPU per message, µs |
|---|---|---|
| 635ed7f | 1,165; 4,067; 2,091; 766 | 489; 516; 499; 449 |
| e47890b | 564; 488; 2,152; 350 | 444; 459; 411; 400 |
| The port, before the last savings in the gateway | 1,639; 713; 520; 543 | 427; 423; 443; 390 |

The schedule does not collapse: it makes fewer blocks, and the CPU per message falls from 540 µs on 4 cores. In e47890b's worst run, `submit` and `queue` took 450 ms of the mean, which is its flow control.

The port often went to four times the interval where twice seemed enough. I guessed that the governor's threshold of 8 ms should grow with the interval
(`experiments/governor-thresholds/scaled-lag.patch`), and ran three variants side by side:

| Lag that counts as late at 70 ms, and at 140 ms | p99, ms: load average 75 | 71 | 91 |
|---|---|---|---|
| 8 and 8 ms (kept) | 215 | 324 | 623 |
| 8 and 32 ms | 206 | 367 | 1,648 |
| 16 and 64 ms | 193 | 301 | 1,732 |

The higher thresholds gain at most 23 ms near the limit, and lose a second beyond it. The runs are single and noisy, so the safer threshold stays.

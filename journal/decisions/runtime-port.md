# The port of the runtime, and a relayer's flush

## Problem

Two of the measures for a busy machine needed root, and most of the CPU at a low rate went to waking threads. [host-measures.md](../measurements/host-measures.md) and
[wake-ups.md](wake-ups.md) have each measure's gain on e47890b. A relayer also flushed its sockets after every event, so one that had fallen behind
made as many writes per batch as an idle one.

## What was ported

Timers on a timerfd, raw transfers on the API's sockets, and a number of threads that follows the process's CPU use. The ballast, huge pages, nice levels and the idle
priority are deleted. The limits on unauthenticated connections stay, above the raw socket. The measurement of the machine's load serves only leader balancing, and was left out.
So were the raw read of the boot clock and the actor's timer for the saved time; their gain was never measured alone.

`Environment.Offload` keeps its `slack`, which no runtime uses now. Three fault tests tell a state commit from a log write by it.

## The flush

| Option | Verdict |
|---|---|
| Flush only if no goroutine waits for the event mutex | Not built. A relayer has one thread and its writes never block, so its ready connections are runnable goroutines and not waiters. The prototype that gained from this rule slept inside each write, which makes waiters |
| Wait some multiple of the last flush's duration | Not built. It needs a timer per flush, and its batches are bounded by that multiple instead of growing with the backlog |
| Yield between the event and its flush, in every process | Not built. A replica's frames would wait behind `Prepare` or `Apply`, for milliseconds |
| Yield in relayers only | Chosen. Their events are short, they offload nothing, and their frames converge on few leaders. An attestor answers each request to another peer, so it has nothing to combine |

With 16 connections that are ready together, 320 frames take 24 to 28 flushes instead of 320 (`TestReadyConnectionsShareAFlush`). Its effect on the p99 of a
saturated relayer was not measured, because no relayer of the reference network saturates on one machine.

## Gain by itself

c664ab3 and 8d7be0c alternated on 32 otherwise idle EPYC cores, as an ordinary user, on the reference network with an 8 MB history. Every audit was clean.

| | Before | After |
|---|---|---|
| **3,000 messages/s for 40 s, a 5 s window** | | |
| Cores under load | 13.0; 11.8; 12.0 | 10.9; 10.8; 11.1 |
| p50 overhead, ms | 117; 115; 115 | 108; 108; 108 |
| p99 overhead, ms | 300; 298; 300 | 291; 290; 293 |
| Median peak RSS, MB | 79 | 45 |
| **30,000 messages/s for 60 s, a 15 s window** | | |
| Cores under load | 22.1; 21.3; 21.2 | 21.1; 21.2; 21.0 |
| p50 overhead, ms | 190; 136; 160 | 139; 146; 163 |
| p99 overhead, ms | 579; 269; 391 | 333; 381; 464 |
| Stolen time, % | 2.1; 0.1; 1.2 | 0.1; 0.2; 0.5 |
| Median peak RSS, MB | 114 | 73 |

The low rate gains 9% of its CPU. The peak gains about 1%, and its p99 is within the former range. That range may hide a loss: of the runs in which the host stole almost
nothing, the old runtime had 269 ms (and 302 ms on another machine), and the new one 333 and 381 ms. The hubs no longer have priority over the other replicas, which is
the first suspect. It should be measured again with the block schedule, which frees CPU.

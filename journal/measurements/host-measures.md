The figures in this file are of commit e47890b. Its runtime is in the product; [runtime-port.md](../decisions/runtime-port.md) has the port and what it omits.

# The host-specific measures, measured again

## Problem

`cpu.md`, `overload.md` and `scheduling.md` added six measures for one busy machine. Two needed `CAP_SYS_NICE`, so an ordinary user did not get the published figures.
After the redesign, the first use of memory pages was 21% of the CPU at a low rate and 17% at the peak rate, 15 to 27 s into a run.

## Method

A generated network of 14 ledgers ran on a quiet virtual machine with 8 cores, as an ordinary user, at a quarter of the reference rates. Whole runs of one binary differ by 10%.
So a hash of its name gave each replica one variant of every measure in the same run. A regression of the logarithm of its CPU time removed the effects of its ledger,
of leading and of its number of writes. Each column is one run of 60 or 80 s without its first 15 s, with standard errors. The method does not see what one process costs another.

| A replica's CPU | 750 messages/s | 7,500 messages/s | Decision |
|---|---|---|---|
| Without the ballast | −4.3 ± 1.7% | −4.5 ± 2.9% | Deleted |
| With a quarter of the ballast | −4.8 ± 1.5% | −3.5 ± 2.6% | |
| Without `MADV_HUGEPAGE` for the heap | −10.1 ± 1.3% | +3.1 ± 2.3% | Deleted |
| Without `MADV_COLLAPSE` | +0.7 ± 1.3% | 0.0 ± 2.3% | Deleted |
| Without the timer slack of 1 ms | +12.0 ± 1.3% | +4.9 ± 2.3% | **Kept**. It needs no privilege, and no longer delays an actor's timers |

Further runs, after those deletions:

| A replica's CPU | 750 messages/s | 7,500 messages/s | Decision |
|---|---|---|---|
| A timer slack of 3 ms | −1.2 ± 1.2% | +0.2 ± 2.2% | 1 ms |
| A copy of the binary whose code is collapsed into huge pages | 0.0 ± 1.3% | +0.3 ± 1.9% | Not restored |
| `GOGC=200` | −3.7 ± 1.4%; −4.0 ± 1.2% | +4.3 ± 2.5%; +3.6 ± 2.5% | 100 |
| `GOGC=60` | +3.1 ± 1.6%; +5.0 ± 1.4% | −0.5 ± 2.8%; +1.6 ± 2.9% | 100 |

The median replica's RSS at the low rate fell from 71 to 42 MiB. A collection takes 3 to 6 ms, and the first use of one MiB about 3 ms on these hosts. That is paid once, so short runs
favour small heaps. Collections grew from 1.6 to 4% of the CPU at the peak rate, which is about what a run of many minutes loses without the ballast.

I also built a heap goal that follows the allocation rate and does not shrink (027660b). In one run, collections and page faults took 11% of a follower's CPU with it,
8% with the ballast and 9% with Go's default, so it was removed. Agents use `GOGC=300`, because their live heaps have 2 to 5 MiB; that value was not compared with others.

## Priorities

The idle priority and the monitor thread's own timer slack needed the capability, and were deleted without a measurement (820ff40).

The shared session with nice levels applied above 128 processes. I forced it on the 14-ledger network at 7,500 messages/s, limited to 3 cores, in alternating runs:

| Scheduling | p50 overhead, ms | p99 overhead, ms |
|---|---|---|
| A session per process | 121; 185 | 284; 627 |
| One session, ordinary replicas at nice 8 | 986; 166 | 13,607; 928 |

Overloaded on 2 cores, 6 messages were unfinished 45 s after the load without it, and 56,662 with it. It was deleted. It was not measured again with 384 processes, or during a hub's outage, for which it was added.

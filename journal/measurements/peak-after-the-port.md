# The peak after slices 4 to 6

The question: does the port reach e47890b's latency and cost? All runs had an otherwise idle 32-core EPYC virtual machine, an ordinary user, the reference flows at
30,000 messages/s for 60 s right after `up`, a 15 s window, an 8 MB history and a 16 MB event log. Each series alternated its two commits. Every audit was clean.

| Series | Commit | p99, ms | Cores under load | Disk, KB | Retries | Stolen CPU, % |
|---|---|---|---|---|---|---|
| 1 | e47890b | 286; 173; 170 | 17.8; 15.1; 15.3 | 11.4 to 11.5 | 0 | 1.5; 0.1; 0.4 |
| 1 | 56d518a4 | 181; 473; 533 | 16.8; 17.4; 17.4 | 11.5 to 11.6 | 25,403; 25,201; 24,983 | 0.2; 0.4; 0.9 |
| 2 | e47890b | 831; 166; 166 | 17.2; 14.4; 14.6 | 11.4 | 0 | 0.6; 0.0; 0.0 |
| 2 | cfcfc027 | 171; 307; 326 | 16.4; 17.3; 17.1 | 11.6 | 0 | 0.1; 1.1; 2.1 |

- The targets were a p99 of 200 ms in the median run and 300 ms in the worst, and 1.05 times e47890b's CPU. Both series miss them. In quiet runs the CPU is 1.11 to 1.14 times.
- The retries of series 1 were a defect of the new timeout: a destination without regular blocks acknowledges up to one finality delay later. No test at a small size had shown it.
- The slowest 1% of the bad runs of series 1 spent 256 and 163 ms in `commit`. The first guess was that main syncs more than e47890b. Series 2 speaks against it:
  e47890b's bad run had 429 ms in `commit` too. [Commit bursts](../decisions/commit-bursts.md) has the change between the series, whose gain three runs cannot show.
- Every run above 200 ms, of either commit, had at least 0.4% of stolen time, and the runs with at most 0.2% had 166 to 181 ms. One run with 0.4% had 170 ms.
  So the host's other tenants probably decide the tail, and less CPU and fewer bytes are the cure that is ours.

Stages of the slowest 1% in quiet runs, in ms:

| Commit | `block_wait` | `submit` | `relay` | `signing` | `apply` |
|---|---|---|---|---|---|
| e47890b | 80 | 56 | 14 | 6 | 6 |
| cfcfc027 | 82 | 56 | 19 | 11 | 9 |

## Before these slices

f3f3db0 had a p99 of 451, 335 and 296 ms at 706 to 721 µs ([storage](../decisions/storage-port.md)). At 15,000 messages/s on 16 cores (`taskset`, a 5 s window, 40 s), 950f200 had
995, 749 and 882 ms, against 23,773, 1,272 and 1,510 ms for 635ed7f. That comparison has not been repeated with the block schedule.

## Generated workloads

[The manual](../../docs/reference/performance.md#other-workloads) has the figures of 56899b56. The seeds were 17657, 11242 and 26728 for `four-hops` and `through-hubs`, and 32557, 27567 and
15997 for the others. e47890b was not run on them.

- `four-hops` waits at `hub-a`: in `relay` into it for 1.1 s in the worst run, and in its `signing`, `commit` and `prepare` in the second.
- `ordered-fan-out` waits at its one source.
- `large-payloads` collapses. The disk saturates, and resends without any fault add to the load: 1,159,155, 328,150 and 558,274 retries for 900,000 messages.
  In the first run the audit found 26,192 messages without an outcome when the wait ended; whether they would have ended later was not checked. The other two runs ended every message.
  It needs a refusal at the source, no resend for delay alone, and fewer copies of a payload on disk.

## The promises at the peak

`DURATION=60 scripts/scenarios.sh promises` on 5d85fc6f was `clean`: 1,812,927 sends on the reference network under 29 random faults, among them the death of all of `hub-b`.

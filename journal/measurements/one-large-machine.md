# The peak, large payloads and bursts on one large machine

## Problem

The targets on 32 cores were a p99 of 150 ms at 30,000 messages/s with no more CPU than 54749450, 500 ms for 1 KiB payloads at 20,000/s, and 1 s for a burst to 60,000/s towards one destination.
All runs had 32 EPYC vCPUs on a host with other tenants, an 8 MB history and a 16 MB event log. Unless stated, a row is one run of 40 s with a 5 s window and a clean audit. Compare only the rows of one table.

## Result

**The targets are missed, and two of three runs are worse than 54749450.** The commits alternated, as root, for 60 s each with a 15 s window and a warm-up of 5 s. The first pair warmed the machine. Every audit was clean, without a retry.

| Commit | p50; p99; p99.9, ms | CPU, µs | Disk, KB | Stolen; I/O wait, % | Mean disk write, ms | The slowest 1%, ms |
|---|---|---|---|---|---|---|
| (54749450) | 99; 183; 220 | 589 | 11.2 | 1.3; 2.7 | 0.8 | `block_wait` 80, `submit` 63, `relay` 20, `signing` 19, `apply` 12 |
| (f7822c38) | 85; 174; 302 | 589 | 11.8 | 2.1; 4.5 | 1.5 | `submit` 59, `block_wait` 53, `apply` 36, `relay` 28, `signing` 23 |
| 54749450 | 95; 171; 201 | 538 | 11.3 | 2.1; 4.0 | 1.5 | `block_wait` 74, `submit` 62, `relay` 17, `signing` 13, `apply` 10 |
| f7822c38 | 84; **499**; 746 | 571 | 11.7 | 0.5; 3.7 | 1.4 | `apply` 294, `commit` 88, `signing` 66, `relay` 43, `block_wait` 42, `prepare` 36, `submit` 33 |
| 54749450 | 93; 171; 202 | 536 | 11.3 | 1.5; 4.7 | 1.8 | `block_wait` 74, `submit` 65, `relay` 17, `signing` 13, `apply` 10 |
| f7822c38 | 85; **449**; 967 | 565 | 11.6 | 0.4; 6.7 | 2.7 | `apply` 262, `relay` 171, `signing` 110, `block_wait` 41, `submit` 38, `commit` 25 |
| 54749450 | 87; 157; 177 | 511 | 11.3 | 0.1; 2.6 | 0.8 | `block_wait` 74, `submit` 63, `relay` 11, `signing` 7, `apply` 6 |
| f7822c38 | 77; **138**; 160 | 556 | 11.8 | 0.1; 2.7 | 0.8 | `block_wait` 60, `submit` 49, `relay` 13, `signing` 8, `apply` 6 |

The two bad runs have about 145 ms in their calm seconds, and stalls of 0.5 to 1 s for 20 to 25 s. Nearly all of their `apply` is at the two hubs. They occur when the mean disk write takes over 1 ms, which 54749450 tolerates.

The first guess was that the [write of a block's commit](cost-of-rules-5.md#the-cause-of-the-longer-tail) exposes a stall of one replica's log, which a majority hides in 54749450. The next section confirms the write, and refutes that explanation.
The shorter ticks also write 4% more. The shorter runs below, with a 5 s window, did not show these stalls.

## The wait for the write of a commit

**On a slow disk, that wait causes the long `apply` at the hubs. The stalls are those of the whole disk, not of one replica's log.**
I ran b4875da7 alternately with a variant whose `Apply` ignores `awaitsProofWrite`. The variant still makes the write. It is unsafe, and only a diagnostic (`experiments/peak-counts/commit-write-wait.patch`).
Both logged each disk job over 100 ms, each commit stored over 50 ms too late, and the last stage of each block that a leader applied over 50 ms late.
The command was `scripts/benchmark.sh 30000 60s 15s --no-wait-settled`. The first pair warmed the machine. Every audit was clean. The counts are for the 14 replicas of the hubs, after the first 5 s.

| `Apply` waits | p50; p99; p99.9, ms | CPU, µs | Stolen; I/O wait, % | Mean disk write, ms | Log writes over 100 ms; longest, ms | Leaders' commits stored late; longest, ms | Late blocks: by that write; all | `apply` of the slowest 1%, ms |
|---|---|---|---|---|---|---|---|---|
| (Yes) | 97; 367; 501 | 626 | 1.2; 2.4 | 0.7 | 24; 151 | 1; 52 | 4; 4 | 9 |
| (No) | 84; 162; 202 | 560 | 1.3; 3.1 | 1.1 | 76; 235 | 5; 354 | 0; 16 | 9 |
| Yes | 89; **191**; 270 | 557 | 1.4; 10.9 | 4.7 | 409; 261 | 18; 135 | 149; 149 | **56** |
| No | 85; **159**; 191 | 521 | 0.1; 10.4 | 3.8 | 237; 323 | 6; 288 | 0; 19 | **7** |
| Yes | 79; 149; 198 | 551 | 0.9; 1.5 | 0.4 | 0 | 0 | 0; 0 | 11 |
| No | 79; 145; 171 | 547 | 0.4; 1.4 | 0.4 | 17; 147 | 0 | 0; 0 | 7 |
| Yes | 86; **216**; 380 | 541 | 0.5; 11.1 | 4.5 | 435; 371 | 18; 254 | 192; 199 | **128** |
| No | 81; **152**; 184 | 522 | 0.1; 3.9 | 1.7 | 124; 281 | 7; 284 | 0; 15 | **8** |

The tail of the first row is `submit`, with a generator that lagged by 246 ms.

**What it shows.** With the wait, the write of the commit was the last stage of 341 of the hub leaders' 348 late blocks. No block was late chiefly because of a state commit's backlog.
Without the wait, leaders still stored commits up to 288 ms late, but `apply` stayed at 7 to 8 ms. On a fast disk the two hardly differ.

It refutes that a majority would hide these stalls. Of 1,222 slow log writes, 87% overlapped those of at least three of the six peers, 56% those of all six, and 3% none. Only 32% overlapped another slow disk job of the same replica.
All but three spent over 80% of their time in the write itself, not in the event loop. The likely reason for the regression is that the 210 ms between an entry's replication and its finality must now hold two writes in series, where 54749450 has one [inferred].

**What it does not show.** No run repeated the p99 of 449 or 499 ms, or a log write over 371 ms, so those two runs may have had a second cause. The disk was not controlled: the runs with the wait had more slow writes
and more stolen time, so the difference in p99 overstates the wait's cost. 54749450 was not in this series. Why the disk stalls is unknown, and a disk per replica was not measured.

**The safe fix that it suggests** keeps the wait and gives both writes more time: `getEntrySpan` shortens the entries while recent log writes are slow. At the hubs that gains up to 190 ms, against delays of up to 293 ms.
It costs more writes and certificates on a disk that is already slow, and the first stall still shows. It was not built.
A longer `minProofWriteLead` should gain little, because the write cannot start before the commit is known. A wait for a majority's writes would not help here, and proves nothing to the one disk that survives.

## The interval

I logged each leader's level once a second. At the peak the machine is 62% busy, just above the limit of 60% for ticks of 56 ms, so nearly all ledgers had 70 ms, although a third of the cores were idle and publications took 2.5 ms.
In the first 10 s, up to half of the messages met ticks of 88 ms or more. Those levels dated from the elections during `up`, when the machine is full.

| Ticks | p50; p99, ms | CPU, µs | Disk, KB | Idle; stolen, % | Generator's lag at p99, ms |
|---|---|---|---|---|---|
| 54749450 | 95; 172 | 560 | 10.7 | 39; 0.4 | 10 |
| 1332a9b5 | 97; 179 | 567 | 10.8 | 38; 1.1 | 14 |
| The same, fixed at 56 ms | 78; 144 | 589 | 11.4 | 36; 0.2 | 17 |
| That, with budgets of 100 and 90% instead of 135 and 120 | 74; 143 | 592 | 11.5 | 36; 0.3 | 13 |
| Fixed at 50 ms | 77; 172 | 618 | 11.7 | 34; 0.8 | 40 |

So 56 ms is about the best interval for this machine. At 50 ms the calm seconds had 125 to 135 ms, but waits for a core made the others worse. Tighter budgets help only the short paths.

Two rules changed (9365c07a). The idle fraction that a level needs is divided by log₁₀ of the cores, from 10 cores on. That form is a choice: it changes no small machine, and puts the first limit on 32 cores, 73%, above the 67% of the third row.
And a leader without earlier messages drops the level of its election if the load no longer needs it. From the tenth second on, 98 to 99% of the messages then met ticks of 56 ms.

| Second series | p50; p99, ms | CPU, µs | Stolen, % | Generator's lag at p99, ms |
|---|---|---|---|---|
| 54749450 | 89; 160 | 530 | 0.1 | 5 |
| 63e33411 | 81; 173 | 586 | 1.5 | 42 |
| The same, with a profile | 80; 153 | 584 | 1.2 | 22 |
| Without the short time slices | 80; 153 | 583 | 0.5 | 26 |
| With `MADV_HUGEPAGE` for the heaps | 78; 146 | 561 | 0.8 | 15 |

Two later runs of 60 s with a 15 s window were each the second on a new machine, after only 12 s of load. One lost 5.2% to the host. Its generator lagged by 942 ms, and its p99 of 1,085 ms was nearly all `submit`.
The other, of 41ac0a64, had 557 ms and 605 µs with 0.2% stolen, mostly in `signing`, `apply` and `commit` of `hub-a`. 54749450 then had 162 ms and 524 µs. I blamed the cold machine for that, wrongly: the final series has the same stalls.

Three fifths of the gain of huge pages were kernel time, probably the first use of memory, which a long run pays once. They [stay out](cpu-roofline.md#options).

## CPU

**The shorter ticks cost 4 to 5% more CPU, the final series has 5 to 9% more than 54749450, and I found nothing to pay for them.** The profile of 63e33411 is that of the [roofline](cpu-roofline.md): signature checks 21%, `Apply` 21%, system calls 14%, decoding 13%.
These are the signatures that the replicas check in `Prepare` per second, in virtual time with ticks of 56 ms:

| Anchors | Donors | Witnesses' checkpoints | Client transactions | Claims | Cursors |
|---|---|---|---|---|---|
| 83,000 | About 11,000 | 10,000 | 6,000 | 5,400 | 1,700 |

The 20,400 anchors belong to 20,100 series, so only longer entries would save any.

| Option | Most that it could gain | Verdict |
|---|---|---|
| [Prefetch instructions](../decisions/key-tables.md#prefetch-instructions) for the key tables | 1.5% | Built; no gain |
| One group of covers over several entries, where the finality delay is long | About 3% [estimated] | Not built. An applied block would depend on later entries, which a restore may drop |
| Fewer checkpoints for witnesses | About 1.5% [calculated] | Not built. It delays the detection of a rollback |
| Eight equations at once with AVX-512 | About 10% [estimated] | Not built. It would be a second curve arithmetic of our own, in assembly, for some processors |

## Disk bytes

`experiments/peak-counts/disk-bytes.patch` counts the bytes of each append and chunk. The peak ran for 60 s with a 15 s window. Figures are bytes per message.

| | Log | Outboxes | Events | History | Digests | Unsettled messages | Moved chunks and the rest |
|---|---|---|---|---|---|---|---|
| The peak (11,490) | 8,000 | 1,250 | 700 | 510 | 400 | 210 | 420 |
| `burst` | 7,210 | 810 | 700 | 270 | 360 | 340 | About 150 |

The limit of 4.4 KB counts only payloads. The rest of the log is the evidence that every replica verifies, after compression. No state is written twice on a large scale: replaced deltas and moved chunks are 2% together.
The largest other item is the hubs' outboxes. A hub commits about every 10 s, and its batches live about as long, through a finality delay, a window and the 5 s between cursors. Cursors every 2 s would save about 1% of the bytes [calculated]. **No bytes were removed.**

## Large payloads and bursts

The disk took 1.7 to 2.4 GB/s for 5 GB. Under a lasting load it gave 340 to 470 MB/s, and a write then took 10 to 23 ms instead of under 1.

Each figure is one run. † marks the second run on a new machine, when its kernel time is still high.

| Load | Needs, MB/s | Commit | p99 | I/O wait; stolen, % |
|---|---|---|---|---|
| 1 KiB at 20,000/s for 30 s | 590, at 29.7 KB per message | 54749450 | 16.8 s | 18; 1 |
| | | 1332a9b5; 41ac0a64 | 10.0 s; 18.1 s | 20; 0 and 20; 1 |
| `burst`: the peak, and 30,000/s more to one destination for 20 s | About 590, of which the log has 430 | 54749450 | 14.6 s | 13; 8 |
| | | 63e33411 and a later one | 12.7 s; 16.4 s | 7; 2 and 16; 1 |
| | | 41ac0a64; 35365f36 | 7.4 s; 848 ms | 2; 1 and 3; 1 |
| `burst-to-one`: all 60,000/s to one destination | 420 | 54749450 | 150 ms | 2; 0 |
| | | After 63e33411; 41ac0a64; 35365f36 | Under 500 ms; 3.3 s; 158 ms | 1; 0, then 3; 4, then 2; 2 |

The drain of 1332a9b5's run was cut at 30 s, with 21 messages unfinished. The other audits were clean.

**1 KiB payloads miss the target because of the disk.** Their p99 is 240 ms until it slows, and the log alone needs more than it gives. Only [payloads that transit ledgers do not store](../decisions/payloads.md) would change that, or a disk per machine.

**Both bursts meet 1 s only in some runs.** I first blamed the disk alone, but the runs with 7.4 and 3.3 s had little I/O wait. In every slow run, most of the wait was `relay` on the burst's last link, which is optimistic.
The relayer reads such batches from the outbox, one page of 1 MiB at a time, and holds at most 4 MiB until a poll confirms them. At 12 to 20 MB/s, that leaves 50 to 80 ms for a page and 200 to 330 ms for the whole round, at a busy hub.
A link that is slower than that falls behind for the rest of the burst. That is an inference from the code, and these runs of 35365f36 do not settle it:

| Page; queue | `burst`: p99, and `relay` of the slowest 1% | `burst-to-one`: p99 |
|---|---|---|
| 1 MiB; 4 MiB | 848 ms; 570 ms | 158 ms |
| 4 MiB; 16 MiB | 10.1 s; 8.8 s †, and 620 ms; 86 ms | 173 ms |

The limits are unchanged. Larger ones also lengthen what a relayer on a slow link downloads before it can deliver, which was not measured.

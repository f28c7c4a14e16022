# The peak, large payloads and bursts on one large machine

## Problem

The targets on 32 cores were a p99 of 150 ms at 30,000 messages/s with no more CPU than 54749450, 500 ms for 1 KiB payloads at 20,000/s, and 1 s for a burst to 60,000/s towards one destination.
All runs had 32 EPYC vCPUs on a host with other tenants, an 8 MB history and a 16 MB event log. Unless stated, a row is one run of 40 s with a 5 s window and a clean audit. Compare only the rows of one table.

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

A later run of 60 s lost 5.2% to the host. Its generator lagged by 942 ms, and its p99 of 1,085 ms was nearly all `submit`.

Three fifths of the gain of huge pages were kernel time, probably the first use of memory, which a long run pays once. They [stay out](cpu-roofline.md#options).

## CPU

**The shorter ticks cost 4 to 5% more CPU, and I found nothing to pay for them.** The profile of 63e33411 is that of the [roofline](cpu-roofline.md): signature checks 21%, `Apply` 21%, system calls 14%, decoding 13%.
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

| Load | p99 | Needs, MB/s | Result |
|---|---|---|---|
| 1 KiB at 20,000/s for 30 s, 1332a9b5 | 10.0 s | 590, at 29.6 KB per message | Missed. It had 240 ms until the disk slowed. The drain was cut at 30 s, with 21 messages unfinished |
| `burst`: the peak, plus 30,000/s to one destination | 12.7 and 16.4 s; 54749450 had 14.6 s | About 590, of which the log has 430 | Missed. The disk slowed about 8 s into the burst, and nearly all of the wait was on the burst's last link |
| `burst-to-one`: all 60,000/s to one destination | Under 500 ms | 420 | Met |

In both misses the log alone needs about all of that disk. Only [payloads that transit ledgers do not store](../decisions/payloads.md) would change that for 1 KiB, or a disk per machine.

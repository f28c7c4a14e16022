# Open: the first seconds of a saturated disk are up to 11 s late

**Found by** the script of a model tester (limits). One client offers 260 messages/s of 8 KiB to a ledger whose disks write 1 MB/s, which is 115/s. The script allows a p99 of 7 s in the worst second.

**It is no regression.** Three pairs of runs had suggested one: 10.3, 6.4 and 8.7 s for e2c397d6, against 7.8, 5.2 and 6.8 s for 4201d2d8. Twelve more runs of each, six and six side by side, refute that.

| Commit | Worst second's p99, s | Above 7 s |
|---|---|---|
| 4201d2d8 | 4.6, 4.6, 4.8, 5.3, 5.8, 6.1, 6.3, 6.3, 6.6, 7.3, 9.8, 11.1 | 3 of 12 |
| e2c397d6 | 4.5, 4.5, 5.1, 5.4, 5.4, 5.4, 5.9, 6.8, 7.4, 9.4, 10.0, 10.3 | 4 of 12 |

**Cause** [read, and consistent with the timelines]. A log write takes all that has arrived during the previous one. At twice the disk's capacity each write therefore takes twice as long, and the queue moves only when one ends.
In the failing runs the first refusal came in second 3 or 4, instead of 2. The 780 messages until then are 6.8 s of the disk's work, and a message waits for the whole write that holds it. In six of the seven, the worst second was among the first four.

| Option | Verdict |
|---|---|
| Bound a log write by what the disk did in the last 250 ms | Not built. It splits the hard state from its entries in the writer that every promise rests on, for a delay at the start of an overload |
| Start a limit on a queue that has not moved | That takes every stall for an overload, which [the limiter's rule](../../decisions/one-limit-rule.md) exists to avoid |

**Test.** `TestKnownIssueSaturatedDiskCommitsInEverLongerSteps` shows the cause: two answers are 3 s apart although the disk never stops.

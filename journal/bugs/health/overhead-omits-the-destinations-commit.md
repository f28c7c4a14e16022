# The explorer's overhead omitted the destination's commit

**Found by** a model tester (the explorer), on 54749450.

**Symptom.** With the destination's disks at 64 KiB/s and 300 messages/s, the headline was 24 to 210 ms while `bench` measured a p50 of 11.4 s.

**Cause.** `overhead_seconds` ended at the deciding block's time plus the finality delay. A slow disk delays that block's commit, and not its time.

**Fix.** The metric adds how long the block has been final when it is applied. The page says what it still omits: the wait for the source's block, and lost
attempts. A packet carries neither time, so those would need a new field in every header.

| Seconds of load | 6 | 12 | 18 | 24 | 30 | 36 |
|---|---|---|---|---|---|---|
| Mean before, ms | 53 | 205 | 259 | 217 | 143 | 5,566 |
| Mean after, ms | 584 | 2,201 | 4,462 | 9,038 | 9,038 | 13,273 |

That is one run each of the tester's case on two ledgers, on a busy machine. The figures of `bench` were not kept for these runs.

**Test.** `TestOverheadIncludesTheDestinationsApplyLag`.

**Cost.** One clock read per block with decisions. The metric rises by the usual apply lag.

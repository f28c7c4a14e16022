# Ordered channels without permanent state

## Problem

Both ends kept a counter per channel forever, and a limit of 4,194,304 per ledger bounded them. One client reached it in two minutes, after
which nobody could open a channel again.

## Options

| Option | Result |
|---|---|
| Keep counters, and let both ends forget a settled channel | Unsound on paper. The two ends forget at different times, so position 2 of a new run cannot be told from position 2 of the old one |
| Name the predecessor's stream sequence | Unsound once a forged or rolled-back message has executed under that ID |
| Name its sequence and its digest | Chosen. It adds 34 to 40 bytes to a header that has a predecessor |

A destination releases digests, so the comparison is not always possible. Then the attempt's settled watermark decides: a source makes only cancel
attempts of a message whose predecessor settled as failed, so a deliver attempt whose watermark covers the predecessor vouches for it. Any other
attempt is dropped and resent.

A channel can be deleted only when all of its messages have settled. "Its last message has settled" is not enough, because a cancellation decides a
later message while an earlier one is undecided. Waiting for the stream's watermark would let another client's message block the deletion for 30
days, so the source counts each channel's unsettled messages. Key lookups per ordered message, counted in the code:

| | Before | Now |
|---|---|---|
| Send | 1 | 1 |
| Arrival in order | 1 | 0 |
| Settlement | 0 | 1 |

Owners share no limit: each may have 2^20 records. Records of rules version 1 count against nobody and are converted when their channel is next
used. The others stay on disk, at most 4,194,304 per source.

## Measurement

Two ledgers of four replica processes, on a shared 32-core machine with a load average near 50. `send --batch` ran 40 times with 500,000
one-byte messages, each on a new ordered channel. None was refused, and the run took 581 s.

| Channels | Source's tables | Destination's tables | Resident memory of a source and a destination replica |
|---|---|---|---|
| 1 million | 18 MiB | 191 KiB | 241 and 169 MiB |
| 10 million | 173 MiB | 302 KiB | 244 and 196 MiB |
| 20 million | 345 MiB | 283 KiB | 214 and 188 MiB |

Afterwards neither end had a channel key, and the first channel's name worked again. A control of 3 million unordered messages took 6 s per
500,000, against 14 s: a new channel for every message halves one source's rate. That was not compared with the previous release.

## A wrong guess

In a first run the source's tables grew by 20 bytes per channel. I took that for deleted channel records that awaited compaction, and removed the
predecessor's digest from the record. The growth stayed: 396 MiB before, 345 MiB after. A count of the live keys showed the cause: 2,218 stored
responses with 393 MiB, which have their own quota and expire. The smaller record was kept, because the stream retains the digest anyway.

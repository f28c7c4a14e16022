# Following outcomes, and waits without polling

## Problem

`WaitForOutcome` asked both ends twice a second per message. 5,000 waits made their client's sends fail. No stream gave a service the verdicts and results of its messages.

## Where outcomes come from

| Option | Verdict |
|---|---|
| Add the sender and the result to the event `Settled` | Rejected. Decoders of 635ed7f refuse a new field, and the event log spends its 64 MiB on events of about 70 bytes that a service does not need |
| The destination's history | Rejected. A service would follow every destination, download payloads, and match digests itself |
| A log of its own at the source | Chosen. The source has matched the digest, knows the caller, and has the result of the callback. An entry takes 5 bytes, because it repeats no stream, sender or channel |

The log is no part of a block's digest or work, so no recorded block changed. It starts with rules version 4, because replicas upgrade at different heights and a cursor must mean the same on each.

## The cursor

The other logs renumber their entries at a restore, so every cursor fails. The first design put the incarnation into the cursor, and continued if the log had the cursor's entry from that incarnation.
It could also name where to resume, but wrongly: after a restore from an old backup and then from a newer one, "the last entry of an earlier incarnation" skips entries.
The cursor now has its record's block time, as a Raft entry has its term. One comparison covers a restore, a second restore and another network. The remedy is always to start at the oldest entry, which repeats and never skips.

A filtered reader gets pages without outcomes. Without them, a sender with few messages would keep an old cursor, and get `pruned` although it missed nothing.

An empty log first returned an empty cursor, which means "the oldest retained outcome". A service that started before the first outcome, and came back after a pruning, got 359 of 2,000 outcomes and no error.
An empty log now returns a cursor for the position before its first record.

## Waits

The outcome log cannot serve `WaitForOutcome`. That returns at the destination's decision, also while the source is down, and an acknowledgement can take another challenge window.

| Option | Verdict |
|---|---|
| Follow both event logs | Rejected without a measurement. Every `send --wait` would download the ledger's whole traffic |
| A long poll with the awaited sequences | Rejected. Each new wait needs a new request, and 100,000 scattered sequences exceed a request |
| Each end streams the set of a stream's sequences that have a verdict | Chosen. It is state and not events, so it needs no cursor and has no race with a new wait. It is only a hint: every outcome still comes from the status read, with its checks of digests |

The first version set each wait's fallback timer once. Waits that had started before their subscription kept short timers, and 100,000 idle waits took 3.6% and 6.3% of a core.
Recomputing the delay when the timer fires gave 1.1% and 1.2%.

Woken waits read 256 statuses per request. The same request at the source took `messages --failed` for 100,000 messages from 19.6 s to 2.0 s.

## The cost while unused

The limit was 2% of the CPU at the peak for each of the outcome log, keys and consumer groups. We counted the samples with one of their functions on the stack, in two profiles of the reference network at 30,000 messages/s.
The load generator uses none of the three.

| Profile | Samples | Outcome log | Keys | Groups | Sum |
|---|---|---|---|---|---|
| 9a6fbb7e on 32 cores, `perf` of all processes, with the kernel | 33,104 | 45 | 2 | 2 | 0.15% |
| 0238dcb1 on 32 machines of 2 cores, Go profiles of half the processes | 8,685 | 9 | 3 | 0 | 0.14% |

The count omits the outcome log's share of the commits to disk, which no stack shows. That is 5 bytes per message and source replica, about 0.3% of the 11.6 KB that a message writes (calculated).
It also omits checks that the compiler inlined into other functions in the first profile.

# Finding messages by sender, time and verdict

## Problem

`messages` listed unsettled or failed messages only, and `--failed` omitted application errors. It downloaded the destination's history and the source's events:
2.9 s for a million messages without a failure. The ledgers must do no further work per message.

## Where the list comes from

| Option | Verdict |
|---|---|
| An index by sender and by verdict in the ledger | Rejected without a measurement. It is a write per message, for a read that is rare |
| The destination's history | Rejected. It has payloads and no caller, and a source's list needs every destination |
| `ListOutcomes` with more filters | Rejected. It reads forward, so "the newest failures" cost the whole log, and its cursor must never skip, whereas a list may end at a pruned record and say so |
| The outcome log, backward, filtered on the replica | Chosen. A page with matches takes 0.05 s at any length. A search without a match takes 0.3 s per million outcomes on 200 interleaved channels |

Records have block times, so `until` is a binary search and `since` ends the scan. A page reads at most 8 MiB, outside the event loop.
The first estimate was a million outcomes per page, at 5 bytes each. Interleaved channels repeat the origin in each entry, so a million need several pages.

The unsettled messages come first, in the same request. A message moves from them to the log, so this order can repeat it and cannot omit it. The opposite order omits it.
Their order is the oldest first, because that is the cursor that the source has. A rare sender among a million unsettled messages takes 5.3 s, because each status is loaded.

Sources follow one another. A merge by time needs a position per source in each token, and cannot print a row until every source has searched back to it.

## The archive

It has the destinations' decisions, and no outcome log. The two overlap, with times from different clocks, so a cut at the oldest retained outcome can omit messages.
The command instead remembers the IDs that the sources have listed, in a bitmap per stream, and scans the archive for the others: 2.4 s per million.
An archive fills a gap only if it is intact and reaches the gap's end or the ledger's newest record. An ID conflict or a restore leaves the gap, because those messages may have no decision.

## `messages --failed`

It still reads the history: a resend needs the payloads, and the failures whose acknowledgement has not arrived. It now asks the source first, and stops if no matching message has failed or is unsettled.
The first version asked for one page only, and gained nothing at a million messages, which need several.

## Sorting in the explorer

A sort key per column would have touched 40 columns, and a forgotten one sorts "999 ms" above "1.0 s". The tables instead parse the four formats that they display. Values that round to the same text keep no order among them.

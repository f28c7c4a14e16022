# A power loss of all machines

## Question

Do the promises hold when every machine loses its unsynced writes at the same moment, under load? Rules version 5 changed the log's segments, the stored proof of a commit and the recovery.
One machine cannot answer that, because a killed process keeps its page cache. Eight machines are the fewest on which a hub's seven replicas have a machine each and one more has none of them.

## Method

`test/promises` ran on the 60-ledger preset with its flows and a challenge window of 15 s, from a machine of its own. All other machines lost power together, and ran `up` 5 s later.
One loss came 6 s into the previous recovery, and the machines then started 1 or 2 s apart. They were virtual, with 10 to 20% of stolen time when full, and their traffic went through user-space tunnels on the same cores.
`init` called both of the first two sizes too small for the reference rate. Each row is one run.

| Machines × cores | Commit | Load; power losses | Drain timeout | Verdict | Saturated after the last start |
|---|---|---|---|---|---|
| 8 × 2 | e2c397d6 | 3,000/s for 200 s; 4 | 240 s | **`violated`** | **11 min**, when the run was ended |
| 16 × 2 | e2c397d6 | 15,000/s for 150 s; 3 | 300 s | **`violated`** | **4 min** |
| 16 × 2 | 54749450 | The same, on the same machines | 300 s | None after 450 s | 6.5 min |
| 32 × 2 | 756acdc2 | The same | 300 s | `clean` | Not measured. The report came 3 min later |

32 × 2 is the size that the sizing guide gives for twice this load. There 2,244,115 of 2,281,180 sends executed, 417 expired and 438 met a closed channel. Most of the others were refused by a producer's full buffer.
The smaller sizes were not repeated, and no change since then aims at their result.

## What the two violations are

**Both are missed drain timeouts. Neither run reported a repeated, reordered or changed outcome.**

On 16 × 2, 1,981,091 of 2,281,180 sends executed, 1,160 expired (some are probes with a short timeout) and 927 met a closed channel. Most of the others were refused. Three sources still had unsettled messages at the timeout, so the readers of their outcome logs lacked 154.
I followed the three named messages and one of the 154. Each had executed before the timeout, over a detour with two or three optimistic links, and presumably waited for its acknowledgement. Four minutes later no message was unsettled.

On 8 × 2, only 43,407 of 644,215 sends had reached an inbox when the checker read them. It then read statuses for six minutes, and reported the 8,644 that had executed meanwhile as `executed_yet_missing`.
I looked up four of those, and all were in their inboxes. The others were not checked. That network was late before its first power loss too, so it says little about a power loss.

## Open: a saturated network drains slowly

The backlog of 16 × 2 needs about 45 s at that size's capacity [calculated]. While the machines were full, followers were seconds behind, leaders lost their quorum, and links were reported as slow.
The replicas logged 280 new leaders per 30 s at first. Resends and detours took the capacity: on 8 × 2, a profile of one machine had 17% in the retry timers and 15% in `Prepare`, and the tunnel and stolen time took nearly half of the machine.
54749450 is no better, so this is the known loss of throughput under overload, and no regression. No fix was tried.

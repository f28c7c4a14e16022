# Telling every source which links have stopped

## Problem

A source learned of a failure only from its own overdue acknowledgements. With a 120 s window, a dead hub cost 637 s although another hub had the same floor.
A sender's own outbox is no quick signal either: cursors release it every 5 s, and on an optimistic link a window later.

## Who measures

| Option | Result |
|---|---|
| The relayer tells the sender what it has polled | Rejected by reading. It knows nothing of claims or of idle links, and is itself a cause of stalls |
| The sender queries the receiver with the agents' client | Rejected by reading. Two frames per sample, and a subscription per neighbour |
| The receiver's leader pushes its admitted position (chosen) | One frame per direction each 500 ms. The outbox's timestamps give the delay, so a new leader needs no history |

On an optimistic link the sender's clock cannot judge deliveries: an outage of the receiver extends every open window by its length, so the link would look late for a whole window
afterwards. The receiver states how overdue the next delivery is, and the sender judges only the claims.

## Who is told

| Option | Result |
|---|---|
| Frames straight to the sources that use the link | Rejected by reading. It tells no source about the alternative that it is about to choose. Telling all takes neighbours × ledgers × replicas handshakes at the worst moment: about 100,000 with 200 ledgers |
| Each heartbeat repeats all faults that its sender has heard of | Stateless, but any ledger could then draw traffic to itself by naming other ledgers' links |
| Signed lists, flooded with a cursor per neighbour (chosen) | Uses only the neighbours' connections, and is silent while nothing changes |

In virtual time, without load:

| Network | Idle frames/s (all other frames) | Bytes/s | The largest hub dies: reports, time until another hub has applied them, bytes in 5 s |
|---|---|---|---|
| Reference, 266 links | 1,064 (14,572) | 34 K | 46, 3.0 s with 0.45 s of finality, 1.9 M |
| 200 ledgers, 796 links | 3,184 (44,712) | 112 K | 252, 2.7 s with 0.43 s of finality, 27 M |

The CPU time was not measured.

## With the sources' new logic

The scenarios at 3,000 messages/s on 8 or 14 ledgers, with windows of 5 to 20 s, on a shared machine:

| Scenario | Result |
|---|---|
| `hub-failover` | New unordered messages had a p99 of 151, 169 and 1,839 ms. The last run waited in the stage `commit`, while the load average rose to 263. Earlier messages arrived at most 4.7 s after one floor. The former logic gave 35,940 ms and 40 s, on 8 ledgers |
| `hub-lossy` | 172, 155 and 176 ms from 15 s on |
| `hub-limited` | 160, 171 and 545 ms. The last run shared the time of that load average |
| `deadlines-outage` | At first 2 avoidable expiries and 2,126 ms on other paths. After both fixes below, 0 and 158 ms |
| `deadlines-long-outage` | At first 67 avoidable expiries, with an outage of 100 s. After the fixes 22, with one of 70 s. The one examined was addressed to the hub, whose links drain at 2.7 times their load |

The fixes: a timeout that a report explains counts against no link, and messages that a slow link would let expire are resent around it.

## Wrong guesses

- The first report had one flag for "stopped or late". A short CPU makes every link late, so that would have made every source resend. A slow link now only steers new messages.
- The hold-down of a slow link was 15 s. Each return to a link without capacity costs about 5 s of late messages, a quarter of that cycle, so it is now 60 s.
- Any progress ended a stop. With half of a hub's frames lost, its links then alternated between stalled and slow about every 3 s. A stop now ends only when the delay keeps falling.
- The height in the last entry of the claim log is not the highest claim: a standby may fill a gap after a later claim. On a link that then falls idle, that would be a stall for a whole window.
  The receiver searches its last 16 entries.

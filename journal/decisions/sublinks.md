Commit e47890b has the code that this file describes. That code is not in the product. `backlog-pacing.md` has the design that is.

# Sublinks and receiver pacing

## Problem

A link was one FIFO, and a relayer drained a backlog at 2.25 times its arrival rate whatever the receiver could take (`overload.md`). On 2c549c8, new messages took 73 s
after a 180 s outage of an almost idle network, and one client's backlog on a link limited to 500/s made another's message wait 136 s.

## Passing a backlog

| Option | Result |
|---|---|
| One sequence, accepted out of order, with ranges or a bitmap at the receiver | Not built. It needs no report to pass an outage's backlog. But a relayer cannot find one class without reading the outbox, and a release by prefix keeps delivered batches |
| The class in the high bits of the sequence | Not built. Incarnations already take 50 bits, a skip may reach 51, and counters stay below 2^53 |
| The class in every packet leaf and hop record | Not built. No later ledger needs it, and it would change proofs and both verifiers |
| **The sublink in the batch descriptor only** | Sublink 0 without an overlap has the bytes of 2c549c8, so old outboxes, cursors and claims need no migration |

The sender cannot tell when an outage ends, and changing sublinks on a timer would leave a backlog on each. A certified cursor comes a finality delay late, up to 12 s.
So the relayer reports, unauthenticated, and a report can only select a smaller outbox.

Claims stay per link, because a set per sublink would multiply the proposers' and watchers' work. The receiver cannot tell an idle sublink from a late one, so the sender signs the lowest
height that other sublinks still hold (`ir.Overlap`). `models/sublinks.pml` has 110,580 states, and a counterexample for each of five variants: an unsigned sublink, no overlap, one
height per light client, a cursor that waits for space, and no guaranteed share. The simulator catches the first two as planted bugs, in seeds 1 and 7.

Two test harnesses broke, both by sealing one batch of a checkpoint again by itself. With two sublinks that is two roots at one height, and the light client rightly froze.

## Pacing

The receiver publishes a rate per sublink. Reservations would divide it more exactly, but any agent could use them up, and a query would change state.

A batch is applied up to 12 s after its admission, so lag alone is too late. The leader therefore bounds the rates by its measured cost per busy second, and lag corrects that.

| Controller | Result |
|---|---|
| Fixed 2.25 times, until b382a3b | A 30 s outage needs 24 s on an idle machine, by construction |
| Multiplicative decrease for as long as there is lag | 48% of the spare capacity in the model of `pacing_test.go`: it kept falling for a lag that was already ending |
| Decrease only to 85% of the throughput, fdfcbac | Over 80% in the model. 72,000 messages drained in about 3 s on 7 ledgers, and new messages on their paths had a p99 of 153 and 168 ms. But it counted a tenth of the commit lag, so a 4 MB/s disk reached 2.3 s of it |
| A commit queue of its own, and lag above its recent minimum, 7c00f79 | Without the minimum, a distant follower would look like a permanent overload |
| 20 ms of lag for a backlog instead of 8 | Drained in 12.4 s instead of 16.3 s, one run each, with no better p99. Not kept |

## What the reference network showed

Small networks hid four faults, which a 30 s outage of `hub-a` at 30,000/s exposed (2783cde, 5 s window): unaffected messages had a p99 of 10 s, the drain took 39.6 s, and the machine was 31% idle.

- A sender has already put a finality delay and a window of batches behind the backlog when the outage ends. Their waits counted as congestion, and limited the sources.
- Every short lag restarted the slow growth of the backlog's rate, which then stayed at its guarantee with no lag. The step is now relative to the whole load.
- One stall set the limit of new batches to the throughput of the idle period before it, 0.5 MB/s against a demand of 3.3, for 8 s. The limit now falls gradually, and the first one ends with its lag.
- Sources were limited before pacing had taken its own excess back.

These four were not measured apart.

## Results

Single runs with a 5 s window, from a542ed3 on 32 cores and from neighbouring commits on 8 cores.

| Scenario | Network | Result | Target |
|---|---|---|---|
| `destination-outage`, 3,000/s | 7 ledgers, 8 cores | New messages 159 ms; 65,485 drained in 2.6 s | Met |
| `transit-outage`, 3,000/s | Reference | New messages 182 ms; 36,741 drained in 8.4 s, the last ones by retries | Drain missed: about 3 s |
| `hub-outage`, 7,500/s | 14 ledgers, 8 cores | Unaffected 151 ms, new 184 ms, drain 14.4 s | Met |
| `hub-outage`, 20,000/s | 7 ledgers, 8 cores | Unaffected 1.1 s, new 601 ms, drain 10.3 s; 5.7 to 14.7 s unaffected before the fixes here and in `congestion.md` | Unaffected missed: 250 ms |
| `hub-outage`, 30,000/s | Reference, 11% of the CPU stolen | Unaffected 42 s, new 27 s, drain 43 s, 602 MiB, 12 unfinished 45 s after the load | All missed |
| `ordered-catch-up`, 20,000/s | Reference | 213,002 unfinished 45 s after the load, 606 MiB | All missed |
| `neighbour-hub`; `neighbour-bulk` | 14 ledgers, 8 cores | 920 and 1,117 ms; 680 and 1,392 ms | Missed: 500 ms |
| `storm`; `leader-kill`, 7,500/s | 14 ledgers, 8 cores | 139 ms without a duplicate forward; 147 ms | Met |

So the four fixes are not shown to help on the reference network.

### Ordered catch-up

Five ledgers with the finality delays of that flow, and 7,000 ordered messages/s, reproduce it. The source moves its new messages to the alternate path, but its retry budget resends only
about 21,000 older ones in the whole run. Every new message is therefore early, and waits with about 2 KB of evidence. Those beyond `early_bytes` are dropped, and need that budget too.

| `early_bytes` | Result |
|---|---|
| 256 MiB | 401,605 and 401,846 of 524,813 unfinished 20 and 35 s after the load |
| 1 GiB | 238,725 of 524,813 unfinished 20 s after the load |
| **4 GiB** | All execute, the last about 40 s after the outage, with 510 MiB |

The larger default only removes the drops. The next step is to keep new ordered messages off the alternate path until their predecessors are resent.

### Not tried

A restarted hub has no base lag, so on a machine with more than 8 ms of jitter its backlog probably stays at its guarantee. The allowed lag could grow as the backlog's part of the load falls.

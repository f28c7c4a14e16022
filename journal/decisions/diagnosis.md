# Naming the cause of a fault

## Problem

`health` saw only the replicas' APIs. It advised `up` for replicas that were paused or cut off, blamed the relayers for every stalled link, and
was clean after a wrong clock or a forgery. The explorer had a second, smaller diagnosis. A status judged lateness by the latest attempt, so each
retry made a stuck message look punctual.

## Where the observations come from

The options were compared by reading; only the last was built.

| Option | Why not |
|---|---|
| Process locks and logs | They exist on one machine. They remain as extra detail for a process that does not answer |
| Replicas report which agents they hear | A paused, a dead and a cut agent look alike, and so does an idle attestor. A relayer's error stays invisible |
| An API port for each agent | It changes the registry's records and every firewall |
| Times of the last frame sent and received | Some frames get no answer, and followers exchange none |
| A report on the transport port, with pings during the probe | Chosen. It adds no frame unless someone asks, and one map lookup per sent frame |

How far a probe gets names the fault: a refused connection is a dead process, an accepted one without a handshake is a paused one, and the handshake
shows an expired certificate. A pair counts as cut only if both ends answered their own probes within a second. The report has two clock readings,
so a delay can hide an offset but cannot invent one.

An old disk cannot be told from its contents. The leader knows what the replica had acknowledged before its restart, and the replica knows where
its log ended; `health` compares the two.

## What went wrong

- The end of a recovery reset the record of the disk's state, so every restart read as an old disk. The first guess was that a corrupt log tail had been
  truncated. A wiped disk with the same finding disproved it. The test now also restarts on an intact disk.
- Of ten runs of `chaos corrupt` with the seeds 1 to 10, nine were reported as corrupt. The other gave no finding.
- `chaos forge` submits through the client API, not as an agent. The first remedy therefore advised revoking a link's keys. The API now counts
  refusals per client too.
- The first list of failed messages trusted the destination's history. That can hold another message under the same ID, which `--batch` would have
  offered for sending. Each failure is now confirmed at the source.
- Relative links let the explorer run under any path prefix without a flag, but changed their meaning after `pushState`. The browser test behind a proxy
  found it.

## Lists on a large backlog

The demo network with 500,000 unsettled messages behind a stopped ledger, on a shared 32-core machine with a load average of about 60, three runs each:

| Request | Seconds |
|---|---|
| `health` (one run) | 2.2, of which 2 are the wait for pings to the stopped replicas; 0.2 on the healthy network |
| `messages --json`, all | 15.0 to 18.4 |
| `messages --channel`, 5 matches | 8.8 to 9.7 |
| `messages --to`, another stream | 0.04 to 0.05 |
| `messages --failed` over 500,000 decisions | 2.0 to 2.1 |
| Explorer: the network and the problems | 0.04 to 0.38 |
| Explorer: 50 messages; 50 of a channel with 2% of them | 0.04 to 0.07; 0.26 to 0.29 |
| Explorer: a channel with 5 matches | 2.0 to 2.1, the limit of one search, which then offers the next page |
| Explorer: 50 decisions; a search of all | 0.06 to 0.10; 0.51 to 0.62 |

An index by channel would make the rare match fast, at the cost of a key-value write per message on every replica. It was not built.

# A late ledger bounds and divides its batches

## Problem

A leader admitted batches up to 32 MiB or 3 s of lag, in one FIFO for all links. One heavy link therefore delayed every other by seconds, and one log write took the whole backlog.
The relayers paced backlogs instead, by a load report that was a second old and counted a ledger at 60% CPU as busy.

## Design

`congestion.BatchQueue` is a window on the estimated work between admission and `Apply`: the measured capacity times the finality delay and 200 ms. A link may add a batch while the sum of all links' pending work, each cut
to its own, is below the window. That is a max-min division without a sort. A refusal has a time to retry, and the relayer returns to half of its window. `relayer/pacing.go` and the query of the load are deleted.

A gate on the lag alone, at 100 ms, was not built. By calculation it idles the ledger for one finality delay, up to 12 s, after each time that it closes, and one-core machines reach that lag below their capacity.

## Options

Real processes, five ledgers with 400 ms of finality on four shared cores. One source offers 6,000 messages/s of 1 KiB through a hub whose disks write 5 MB/s, and another 100/s over other links of that hub.
Each number is one run of 30 s. The first four rows have the source's former limiter.

| Controller | p99 of the light source, s | Worst p99 of 2 s of the heavy one's accepted messages, s | Why not |
|---|---|---|---|
| None | 6.6 | 9.4 | |
| Rates from intervals of 500 ms in which every batch is late (`experiments/batch-window/standing-lag.go.txt`) | 11.8; 6.2 | 16.4; 9.0 | The last batches of a disk's burst are not late, and intervals that cut a burst gave windows from 11 KB to 46 MB |
| A rate per batch, the highest of 2 to 4 s. Any late batch renews the window | 1.7; 1.8; with the admission's duration as a bound 1.3; 1.1 | 5.0; 5.1; 4.2; 3.8 | In the model, a lag that does not depend on the load lowers the rate, and so the window, without end |
| A cut only when the lag grows, to half of the earlier lag, then exponential growth (`growth-only.go.txt`) | 5.4 | 11.0 | The earlier lag and the rate ratchet upwards with the bursts |
| **Growth starts the window, late batches renew it, and lost throughput raises the tolerated lag** | 1.3 | 3.6 | |

With the hub's replicas on one core beside eight busy loops, and twice its capacity offered, the light source had a median of 1.5 s without a window, and 0.52 and 0.65 s with the third controller. Its p99 was 3.0 s against 1.9 and 2.2 s.
What remains there is the leader's inbound socket, which the relayer shares among its links.

## Without the relayers' pace

One run each unless a cell has several, with the same limiter on both sides, on four shared cores.

| Run | Pace | Window |
|---|---|---|
| `deadlines-outage`, 10 ledgers, 6,000/s: p99 of the messages from seconds 21 to 24 and 30 to 33 of an outage from 15 to 35; unaffected messages | 26.5 s; 17.8 s; 513 ms | 17.2 s; 9.4 s; 605 ms |
| `hub-failover`, 12,000/s, which saturates the cores: new messages; last held one | 4.0 s; 21.0 s | 3.0 s; 19.2 s |
| `hub-limited`, 6,000/s | | 189 ms |
| A hub beside six busy loops, at about half of its capacity, is paused for 3 s: p99 of the messages from about 2 s after that | 0.37; 0.36 s | 1.04; 1.33 s |
| Both of its relayers are paused for 5 s: p99 of the last messages from before the end | 6.7 s | 7.1; 7.6; 9.4 s |

**The last two rows are a loss of about a second.** The window did not start in a trace of either, and the hub's lag stayed below 550 ms, so the batches reached it late. The former speed of 2.25 was about that hub's capacity.
Both relayers racing with the whole backlog is a guess that was not tested.

After the stall of 5 s, the last message of the backlog executed after 9 to 11 s, where the spare capacity allows about 5.5 s. The second half of that backlog is withheld at its source, and follows [the source's pace](backlog-pacing.md).

## What failed on the way

- **The lag without the wait for a barrier** overstated the capacity. On a full disk that wait is a second.
- **The end of a stall** set a window at the load's rate, which then held the next batches for up to 2.4 s in the model. A stall's lag falls, so growth is now the only start.
- **A window that lapsed 3 s after the last late batch** let the relayer deliver its whole backlog at once: `saturated-disk-is-limited-late` had 9 to 18 s. Refusals now renew it.
- **Raising the tolerated lag in steps** was too slow for an fsync of 1 s: the model's throughput fell to a fifth. The tolerance now jumps to the observed lag, and the capacity stays at 7/8 of the best throughput.
  The price is a false jump when a state commit halves a disk's capacity. One such run, of an earlier form, had 4.4 s for the light source.

## Limits

- The window starts a finality delay and about 600 ms after the overload, and a new leader has none. A backlog that arrives in that time is admitted up to the former bounds.
- In the model, an overload with a constant lag of 1 to 2 s keeps about 80% of the capacity. An fsync that jumps to 1 s delays a load below the capacity by 2 s more, once.
- With one inbound link the window gains nothing. On `saturated-disk-is-limited-late` the worst p99 was 9.2, 4.5 and 6.0 s, against 7.6 s in one run without it.

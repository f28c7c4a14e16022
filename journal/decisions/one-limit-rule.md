# One rule for the start of a limit

## Problem

The limiter had three onsets, a test for growth, a rule for common delays, one for outages anywhere, and it ignored blocked hints. Each could miss an overload:
[a saturated disk](../bugs/limits/saturated-disk-is-limited-late.md) was limited after up to 19 s, and [an unrelated outage](../bugs/limits/unrelated-outage-delays-limit.md) made messages expire.
They existed because a false limit is expensive. The aim was to delete them without more false limits below the capacity.

## Method

The model of `internal/congestion` got producers that hold what is refused, and 53 cases (`experiments/limiter-estimated-wait` has the table). The real runs are the two scripts of those bugs: 260 messages/s of 8 KiB
towards disks that carry about 120/s ("disk"), and 160/s through such a hub ("hub"). Up to eight of them shared four cores, on a machine with a load average of 20 to 55. Each figure is one run.

## What was tried, in order

| Controller | Model | Real processes, worst p99 of a second |
|---|---|---|
| The highest served rate of 6 s as the capacity; start at an estimated wait of 2.5 s | Good for stalls. Under pauses of up to 3 s that do not depend on the load, the backlog reached 42 s (before: 0.5 s). With 12 s of finality the steady wait was 6.3 s (2.5) | Not run |
| A decaying maximum; the wait is estimated as if the queue had worked at its capacity since its best sample, **for the start and for the rate** | The best of all: no refusal for stalls or pauses, and 2.9 s at twice the capacity | **Disk 25 to 33 s**; hub: 233 messages expired |
| The same start; the rate follows the raw delay less 0, 0.5 or 1 s | Pauses: 78, 32 and 10 s | Disk 4.8, 5.5 and 7.7 s, with a relapse every 7 s |
| The capacity is at most 1.2 times the mean admitted rate of 8 s | 12 s of finality: 69% of the throughput | Disk 6.0 s, and still relapses. Dropped |
| A slower probe alone | | No change: the window's refill had raised the rate by half already |
| No refill, and a probe that slows with the age of the overload | Steady wait 0.8 s | Disk 4.8 to 7.3 s in the first seconds, then mostly below 2.3 s |
| A link's limiter also takes its receiver's delay; a second onset at 2.5 s; a target of 0.6 s (chosen) | Below | Disk 4.9 to 6.0 s in the first seconds; hub: a median of 1.4 to 1.5 s and no expiry, 4 runs each |

**The model misled again.** Its best controller was the worst on real processes, for two reasons that it lacks:

- **Queues are in series.** While a receiver is full, its backlog waits in the link, and the receiver's own delay says nothing of what the source has admitted. The capacity was overestimated up to five times,
  and the estimated wait was 0 at a delay of 8 s. A window on the raw delay survives a wrong capacity. So the estimate only starts a limit.
- **The backlog moves** between a link and its receiver. Each limiter saw its own queue empty and probed, or took the other's turn for a stop. With an early form of the receiver's window, that gave 51 s.

## The rule

A queue *moves* if its oldest entry is newer than that of the last hint. A limit starts if a queue is late **after it has moved while late**: at 1.2 s if the estimated wait is 1.5 s, and otherwise at 2.5 s.
A stall never meets that, whatever its length, and the delay that a stop leaves is subtracted until it has drained. The estimate is what finds a step to twice the capacity after about 2 s.
Requiring the movement matters most when a load starts: nothing has been served yet, so any pause looked like an overload (a backlog of 6.6 s in the model, and none with it).

Deleted: `isGrowing`, the onsets, `RecordOutage`, `RecordCommonDelay`, `blockedTimeout`, the jitter, the source's peak, and the timeout of `cpu`.
`plateau.go` stays. The review's rule, a start at 1 s of any delay, was not built: it limits every stall, which the manual excludes.

| Model: p99 wait, s | Before | Now | No limits |
|---|---|---|---|
| 60 sources at 55% of the capacity: 2 s stalls; 3 s slow periods; one of 8 s | 1.9; 2.4; 6.1 | 1.9; 2.3; 5.2 | 1.9; 2.3; 5.2 |
| Random slow periods and constant pauses: 60 sources; one with 0.5 s of finality | 2.4; 7.0 | **6.4**; 2.3 | 2.0 |
| Twice the capacity: 60 sources; one source; one source and a disk's bursts | 3.6; 3.5; 6.5 | 3.1; 2.9; 3.9 | |
| The same from 25 s on | 2.5; 1.2; 3.4 | 2.4; 1.1; 1.8 | |
| The capacity falls to half of a constant load, one source | 3.4 | **5.6** | |

## Below the capacity, on real processes

`a->hub->b` with a buffering producer, the previous build beside the new one, one run each.

| Disturbance | p99 of the run before; now, s | Limits now |
|---|---|---|
| The hub's replicas, or all relayers, stop three times for 2 s | 2.2; 2.2 and 2.1; 2.1 | None |
| The hub runs for 10 of each 390 ms, three times for 5 s | 4.7; 3.8 | None |
| The hub's disks carry about a quarter of the load for 4 s | 3.5; 3.5 | One. Messages were up to 1.3 s late for 3 s more |
| For 8 s | 7.7; 7.4 | None |
| For 8 s, with 4 s of finality | 4.9; 4.6 | One. Messages were up to 3.1 s late for 11 s more |

## Afterwards

- **The cap of `cpu` was deleted too, and that was wrong.** With a reach of 6 s in its place (322ddced), 16 two-core machines at 70,000 messages/s probed to 1.6 times their capacity, and accepted messages had a p99 of 34 s
  instead of 8 to 14.5 s. That run also had 218 handovers, each of which dropped a source's limits. The cap is back, over 20 s instead of 30, and lapses after 25 s.
- With the receiver's [window](batch-window.md), the disk's worst second had 4.3 and 4.8 s. The sum of a link's and its receiver's delay, instead of the longer one, gave 4.6 and 4.5 s, and was dropped.
- [The scenarios](../measurements/overload-on-a-small-network.md) still miss their targets.

## What it costs

- A slow period that does start a limit leaves a backlog in the producer, which drains at 1.1 to 1.5 times real time and not at the real capacity. A faster probe is what made the disk relapse.
- A limit that has started still cuts too much under delays that stay above 0.6 s whatever the load, unless they are constant.
- A fall of the capacity under a constant load is limited about 2 s later than before. That is the price of ignoring slow periods.
- A leader records each admission for every queue on its path.

# Relayers race for a late link

## Problem

On 64 one-core machines the slowest 1% spent 0.5 to 1 s in `relay`. A link had one working relayer. Its standby acted after a whole poll without progress or 5 s of lag, and yielded as soon as the primary had *lost* one race.
A second takeover made both deliver for a minute. A packet costs about 200 µs there, and a hub's leader is nearly saturated, so a calm network could afford no further frames.

## Options

Only the last was built.

| Option | Result |
|---|---|
| The sending leader publishes to the standby when the primary does not confirm | One more frame per block at every leader. It sees nothing of the way to the receiver |
| The receiving leader tells the standby of a late batch | It learns of a batch only when that arrives, and its checkpoint's time includes the sender's delays |
| A heartbeat from the primary every 100 ms | About 200 packets/s. A starved relayer's timer runs while its publications wait in the socket, and a false heartbeat needs a second rule anyway |
| Ownership by terms | No duplicates, but a relayer that claims links and delivers nothing needs distrust again |
| **The standby's existing two queries, 140 ms apart, and a race** | No further frame, no new format, and no trust in the other relayer |

## The rule

The passive relayer lists the outbox and then polls the receiver. A batch that was listed 100 ms before the poll *left* is late whatever the clocks say, and a standby that is slow itself only finds less.
It then delivers too. Whoever wins under a third of the races stops, the primary as well. `agent.Race` has that rule for relayers and proposers. It replaced the yield on a notice, the distrust period,
the check of the catch-up speed, and the probes of readiness in all three protocols. The old notice now only delays the standby by 40 ms, which returns a link to an equally fast primary.

Five things keep a second relayer off a ledger that is the slow part:

- The round trips of the last two listings and polls are added to the threshold.
- Until its first win, a standby reads at most 12 batches and does not subscribe. A subscription would double a hub's publications for one link.
- Each yield raises the number of late batches that are tolerated, so futile takeovers repeat about one batch in 16.
- A standby that the receiver refuses yields at its first lost race.
- Nobody takes over for 700 ms after a change of the sender's leader. Without that, each handover of a hub caused 15 or 16 takeovers at once.

The timeouts for a stall and for 5 s of lag remain as upper bounds, because the tolerance can exceed them. The delegation by load remains too: it finds delays below 100 ms. It now only changes which relayer has the handicap.

## Measurements

Virtual time, two ledgers, a committee link, 14 batches/s. p99 is from the source's answer to the execution, without the finality delay. It is 50 ms without a fault. Each cell is before; after.

| Fault | p99 of the first 5 s, ms | Of the next 25 s | Submissions per batch in those |
|---|---|---|---|
| The primary is paused or cut off | 1,720; 360 | 50; 50 | 1.00; 1.00 |
| Its frames take 100 ms | 210; 200 | 50; 50 | 1.00; 1.00 |
| Its frames take 400 ms | 800; 360 | 50; 50 | 1.00; 1.00 |
| It stalls for 300 of 350 ms | 260; 260 | 260; 50 | 1.00; 1.24 |
| It stalls for 700 of 730 ms | 700; 290 | 700; 50 | 1.00; 1.03 |
| It stalls for 700 of 1,400 ms | 680; 160 | 680; 50 | 1.00; 1.91 |
| The receiver's leader stalls for 250 of 300 ms | 340; 340 | 510; 510 | 0.99; 0.99 |
| The sender's signatures take 180 ms | 180; 180 | 180; 180 | 1.00; 1.03 |
| A rate limit of 60% of the load | 1,290; 1,240 | 4,380; 4,450 | 4.20; 4.37 |
| The primary proposer is paused (optimistic link) | 870; 420 | 60; 60 | 1.00; 1.00 |
| It stalls for 700 of 730 ms | 700; 640 | 700; 80 | 1.00; 1.00 |

The onset depends on the phase of the fault in the 500 ms between polls; its bound is about 700 ms. A primary that is fast half of the time wins half of the races, so both keep delivering.

Real processes on one machine, five ledgers, 1,500 messages/s, old and new side by side, one run each unless stated. The figures are seconds' p99 overhead in ms, which is about 90 without a fault.

| Fault | Before | After |
|---|---|---|
| The primary has 2 Mbit/s each way for 1 MB/s | Up to 7,897, and over 600 for 16 s | 971, 815 and 705 in the first second of three builds, and at most 342 later |
| It stalls for 400 of 450 ms: median; worst | 466; 506 | 170; 175, and 494 at the onset |
| The same with a primary of 54749450 | | 126; 127 |
| The same with a standby of 54749450 | | 447; 461 |
| The primary proposer stalls likewise | 434; 449 | 416; 453. The standby took over only after 8 s |
| The receiver's leader stalls for 200 of 250 ms | 371; 582 | 371; 582, with 4 or 5 futile takeovers on two of three links. That allowance was then halved |

On 64 × 1 cores at 30,000 messages/s, 1661b6e1 made 31 takeovers for lateness in 90 s, and 38 on 16 × 2. Those runs had no fault and other changes, so they do not separate this one's gain.
Their tail was a hub's leader, which no second relayer helps.

With faults of 25 s on a hub relayer's machine, c537869c had these p99 of all messages under way, in one run: 319 ms with 100 ms of delay and 2% loss, 408 ms at 2 Mbit/s, 356 ms cut off, and 290 ms from 5 s after the heal.
23da4238 had 438, 1,080, 948 and 572 ms, but on other machines, with a slow generator, and without the changes to leaders and limits in between.

## Wrong guesses

- **A poll's answer can include later submissions,** because a late leader postpones queries. Counted as lost races, they made a sole relayer yield. `TestSlowMachineCausesNoResend` found it.
- **Under a rate limit each relayer wins half,** so both stayed: 7.6 submissions per batch.
- **Interpolating between two listings** made the first batches of a load seem 400 ms late on a link with a window.
- **Yielding at the first lost race** ended a useful takeover after 3 ms, and its tolerance delayed the next by 500 ms.
- **A primary behind a full link lost no race,** because its publications arrived after the batches had been delivered. It stayed subscribed.
- **The listings of a restarted standby cover no batch that matures,** for a whole window. It would not have replaced a dead primary for 10 minutes, so it now reads the time of the receiver's next batch meanwhile. A review found that.

## Signers

On 64 × 1 a collection of attestors' signatures took 5 ms, and 10 ms at the 90th percentile, against a fixed hedge of 50 ms. It now uses the validators' rule: four medians, from 20 to 100 ms.
In the first two seconds of a load its p99 was 88 to 108 ms, probably for handshakes, so relayers now connect to their signers in advance. Neither gain was measured on those machines.

## Limits

- **Under an overload of the CPU either relayer is first by chance,** without a refusal. At 70,000 messages/s on 16 × 2, both were active on some links of a hub for 20 to 50 s at a time. That is [fixed](../bugs/limits/both-relayers-deliver-for-a-saturated-ledger.md).
- A standby proposer gets checkpoints up to 400 ms late, so it finds stalls shorter than 500 ms only by chance (`TestKnownIssueStandbyProposerMissesShortStalls`; five of eight patterns of stalls were not found in 24 s). An audit after each such write would cost a hub about 1% more packets; it was not built.
- A link with a window is late from 200 ms after it, by an estimate. Late claims, and windows that an outage has extended, therefore cause futile takeovers, within their budget.
- A primary that resumes after a pause submits the publications that it finds, up to its window of 128, before a poll stops it.
- A primary's return subscribes it for about 1 s in 16. On 2 Mbit/s that keeps its link full, although no message waits for it.

# Optimistic claims

## Problem

With a 10-minute window, about 136 directed links and up to 25 checkpoints per second each, two million claims can be
open at once. Each must cost a few point operations on the receiver, a few dozen bytes in the agents and as few
signatures as possible, and a dishonest proposer or watcher must cost only time.

## Decisions

The alternatives below were rejected by reasoning, not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Key of a claim | Height, time and root | Height alone lets a false claim occupy the true one's key. Height and proposer needs a read per proposer at each delivery |
| How watchers find claims | A log with one entry per claim transaction | A cursor over heights misses a false claim that is posted below it, and a claim of a huge height moves it past all true ones |
| Removal of a proposer | A generation counter in the link's record, copied into each claim | Deleting its claims is unbounded work in one transaction. Keeping them valid trusts a proven liar, and lets it keep its quota full |
| Replay of an old lie after reinstatement | The claim transaction signs the generation | Signing `UnfreezeCount` would also void the honest proposer's claims in flight at each revision |
| Answering a challenge and proving a lie | One transaction with the certified checkpoint | Two kinds would verify the same thing |
| Pruning | A delivery deletes its own claim; every 64th scans for leftovers | A scan per delivery opens an iterator per batch |
| Who answers a false challenge | The relayer, when it finds the claim challenged. The window does not restart | The proposer would have to follow each claim for the whole window |
| Proposer's memory | Only checkpoints whose claim it has not seen. After a restart it checks the newest 128 batches, and all of them only if the oldest of those, or the receiver's next batch, is unclaimed | A full scan at each restart reads 15,000 bodies per link |

A delivery costs two reads of the link's record, two of the claim, one write and one delete. Watchers and proposers
remember each verified checkpoint in 48 bytes, so signing before maturity verifies nothing again.

## Measurements

Virtual time (`internal/virtualnet`, 0.1 to 0.5 ms per frame, no CPU cost), two ledgers with 200 ms of finality delay,
1,364 messages at one per 22 ms. Overhead is the time from submission to execution minus both finality delays and the
window. It includes the wait for the first block, 24 ms at the median.

| Window | Median | p99 | p99 before the second fix |
|---|---|---|---|
| 20 s | 104 ms | 164 ms | 164 ms |
| 2 s | 126 ms | 274 ms | 314 ms |
| 100 ms | 270 ms | 342 ms | 342 ms |

With the primary proposer powered off in mid-run (2 s window), the worst overhead was 1.5 s.

## What went wrong

The leader reports a claim that is not final with its admission time plus 190 ms, so that it never admits a delivery that
its block would refuse. The first relayer asked once and kept that estimate. It now asks again until the claim is final,
if the window leaves time. The second fix judges "leaves time" by the link's poll interval instead of its upper limit.
A window below about the finality delay plus a second still pays the 190 ms.

## Known limits

- A watcher that missed a publication, or restarted, compares the claim with the sender's leader's checkpoint without a
  certificate. It gets the certificate when it is asked to sign, so safety does not depend on that leader.
- A proposer that skips one checkpoint while the standby is down is found only when that batch is next, which costs a window.

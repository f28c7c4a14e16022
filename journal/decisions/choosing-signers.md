# Which followers sign

## Problem

On 64 one-core machines `signing` was 50 to 160 ms of the slowest 1%. Only a majority signs. After 20 ms the leader asked all followers, and kept those that answered first.
That race is unfair: a spare follower first applies the blocks that it has put off, at a low priority. So a signer that was always 30 ms late stayed (`TestLateSignerIsReplacedByOneThatAnswersARequestLater`).
And a saturated leader, which reads every signature late, asked all followers for every certificate.

## Options

| Option | Result |
|---|---|
| A spare signer at all times | [Dropped earlier](adaptive-ticks.md#tried-and-dropped): 3% more CPU for 0.7 ms |
| A timeout below 20 ms | Rejected by calculation. On those machines the highest publication delay of 2 s is about 20 ms, so many certificates would ask all followers to gain at most 10 ms |
| After a timeout, one more signer for 16 certificates, and then the one that was needed least goes. The timeout is four times the median, from 20 to 100 ms (chosen) | Below |

## Measurement

Two ledgers of four replicas on four shared cores, 2,000 messages/s for 20 s, old and new side by side. Followers were stopped by signals for 20 to 60 ms, with pauses of 100 ms on average. All audits were clean.

| Stopped followers | Mean `signing`, ms: before | After |
|---|---|---|
| All three | 9.5; 10.1; 9.9 | 4.5; 4.5; 4.2 |
| One, another every 5 s | 1.9; 1.2; 1.5 | 1.9; 1.5; 1.9 |

The old rule already replaced a single slow signer. Neither changed p99 there, which the ticks set. On separate machines, most of the slow `signing` was at a hub whose leader was itself saturated, which no signer can repair.

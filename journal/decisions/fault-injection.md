# Fault injection on real processes

## Holding a message while it is attacked

A forgery is only a test if the genuine message is still pending, so its last link has to stop.

| Option | Result |
|---|---|
| Pause the link in the registry | Not built. The receiver refuses a paused link before it checks any evidence, and sources route around it |
| Partition or stop the relayers | Not built. Relayers serve many ledgers, so other links stop too |
| Drop the batches in the relayer | Not built. Without a refusal the relayer does not back off |
| The receiver's process refuses agents' batches on that link | Chosen. It is exact, the relayer backs off, and the API stays open for the forgeries |

## Batches that are authentic on the last link

The receiver consumes their sequence. `chaos forge` gives each the sequence, height and time of a waiting honest batch, so a light
client sees no conflict. The honest batch is then dropped as a repeat, and the sources' retries deliver its messages. All 37 attacks
took 31 s on the demo preset; one was skipped, because it needs a revoked epoch.

A cursor beyond the outbox was a real defect. The sender refused the certified cursor, and each forged sequence swallowed one retry
probe, at a backoff of up to 30 s. With 500 forged batches a pinned message did not settle within the test's minute. The sender now
skips to the certified cursor and logs it (`TestSenderSkipsToACursorBeyondItsOutbox`). On a light client link, forged heights freeze
the link at the first honest header, and `link unfreeze` resumes it.

## Runs

All are on the demo preset, on a shared 32-core machine with a load average of 25 to 130, so the latencies are not benchmarks.
Each audit was clean, with no duplicate forward, and every message executed and settled.

| Seed | Actions | Load | Steps | Messages | Retries | Largest overhead |
|---|---|---|---|---|---|---|
| 1 | all, every 1.5 s | 1,000/s for 40 s | 25 | 39,749 | not recorded | 9.2 s |
| 2 | all, every 1.5 s | 1,000/s for 40 s | 26 | 39,781 | 5,148 | not recorded |
| 3 | all, every 0.5 s | 3,000/s for 60 s | 101 | 180,058 | 31,031 | 25.0 s |
| 4 | kill, clock and disk faults, every 0.3 s | 3,000/s for 50 s | 160 | 149,787 | 546 | 3.5 s |
| 5 | all, every 0.7 s, up to 12 s long | 5,000/s for 80 s | 87 | 400,058 | 56,900 | 77.6 s |

In seed 5 the best-connected ledger had no quorum, or was cut off, for about 53 of the 61 s from second 20 on. The slowest messages
ended when it came back.

A storm of 60,000 packets/s for 8 s at one ledger, beside 5,000 messages/s, reached its rate. The p99 overhead was 360 ms on paths
through that ledger and 289 ms on others (one run). On an idle network, where a batch has one packet, half of the submissions were
refused as overloaded; `storm` does not count those towards its rate.

## Thirty minutes on the reference network

Commit 05b64cc, 5,000 messages/s, a 30 s window, a 100 ms block interval, `chaos random --seed 1 --duration 30m`, on a machine that
also ran builds, tests and for some minutes a second network. The schedule had 830 steps: 168 kills, 168 partitions, 113 pauses,
57 clock shifts, 56 each of wipes, rollbacks, corruptions and halts, 34 forgeries, 33 storms and 33 false claims.

All 9,000,786 messages executed and settled, with no violation and no duplicate forward in 40 million events. There were 148,621
retries and 60,687 refusals of evidence. Overhead was 271 ms at p50, 4.2 s at p99 and at most 109 s.

`chaos` itself exited 1 for one false claim. It was challenged and its batch refused, but as a sequence gap: the receiver's cursor had
fallen back by seven batches, probably with a leader that another step killed. A random schedule then noted that and went on, which
hid a planted bug; it now [repeats the attack](../reviews/open-weaknesses.md).

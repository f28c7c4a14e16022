# The relayer

## Problem

The relayer is on every hop's critical path, must drain long backlogs without a memory spike, must fail over in about two
seconds, and must not know the protocols.

## Decisions

The alternatives below were rejected by reasoning, not built.

- **One queue per link for live traffic, catch-up and challenge windows.** It holds the next 192 batches at most. A
  publication appends to it if it is contiguous; otherwise it refills from the outbox. A protocol's source answers when a
  checkpoint is deliverable, so the sliding queue is also the prefetch before maturity, and the relayer has no state per
  claim. A separate catch-up worker would need a handover to the live path, which is where sequences get lost.
- **No reply to an admitted batch.** The relayer polls each receiver every 500 ms, or after 48 batches, for all its links at
  once. Requests are handled in order, so an answer below what was sent proves a loss. After a refusal the window
  restarts at one batch and doubles, so a paused link costs each active relayer one submission per second.
- **Signers' replies are not verified** until a receiver reports `invalid_signature`; then they are for a minute. That saves
  five verifications per checkpoint on the critical path, and costs one refusal per minute with a faulty attestor.
- **Late signers move to the end of the preference list for good.** With a timed penalty, a dead attestor would cost the
  50 ms hedge again at each expiry, which shows in p99.
- **Failover by the receiver's progress, not by heartbeats.** A primary can be alive and cut off from one receiver. The
  standby polls, reads only the batch behind a stall, and asks the source for readiness without signatures.
- **Yielding needs a notice.** A standby that loses a race sees `duplicate_batch` and yields, but one that always wins sees
  nothing. So the primary reports its own duplicates to the standbys. A standby that has to take over again within 10 s
  ignores notices for a minute.
- **Cursors are released per sender every 5 s,** at a random phase, so that one block of the sender takes all of them.

[Races for a late link](relayer-races.md) have since replaced the rules for failover and yielding, and the first known limit.

## Measurements

Virtual time (`internal/virtualnet`, 0.1 to 0.5 ms per frame, no CPU cost), two ledgers with 200 ms of finality delay,
1,364 messages at one per 22 ms. These show the protocol's waits and round trips, not throughput.

| Case | `light_client` | `committee` | `optimistic` (2 s) |
|---|---|---|---|
| Overhead, median and p99, at 2 ms resolution | 24, 44 ms | 24, 44 ms | 126, 274 ms |
| Worst overhead when the primary is powered off | 1.42 s | 1.42 s | 1.49 s |

After both relayers were down for 32 s, the backlog of about 750 batches was executed 250 ms after their restart, the
receiver's finality delay included, on each protocol. Sixty seeds of random power-offs, pauses and one-way blocks on each
protocol all ended with every message executed and every outbox released.

On the 60-ledger preset with an 8 s window, 2,937 messages between random pairs all settled with no retry and no refusal.
Idle, the 50 agents sent 760 frames per second and received 2,440, against 2,740 between replicas. Most of what they
receive is the leaders' keep-alives, which go on for 6 s after a client's last renewal even if it has no topic.

## Known limits

- A primary that delivers slowly, but at least one batch per half second, is not replaced.
- Batches pipelined behind a refused one are refused with `sequence_gap`, so a rate-limited link adds such entries to the
  refusal log.

## Pacing and the standby

A standby takes a paced backlog for a slow primary. It takes over about every 5 s, spends its own burst and yields. In virtual time, a backlog of 90 s
drained in 34 s instead of 40 s, with about 20% more submissions. Nothing is lost, so this is not changed: a longer lag timeout would also give a slow primary more time.

The figures in this file are of commit e47890b. Its [storage](../decisions/storage-port.md), [runtime](../decisions/runtime-port.md), [block schedule](../decisions/block-schedule-port.md) and linked checkpoints are in the product.
Its congestion control, sublinks, follower forwarding and leader balancing are not.

# The cost at a low rate

## Problem

At 3,000 messages/s, the network should use at most half of 2c549c8's cores, with a p99 within 180 ms. **That is still missed, and none of the variants below was kept.**
All runs are of dda2e35 on a generated network of 14 ledgers, on virtual machines with 8 cores, at 750 messages/s unless stated. The reference network was not measured.

| Alternating runs of 40 s | Cores | p99, ms |
|---|---|---|
| 2c549c8 | 3.49; 2.96; 2.91 | 314; 307; 303 |
| dda2e35 | 1.75; 2.04; 1.80 | 158; 157; 156 |
| Ratio | 0.50; 0.69; 0.62 | |

The first pair does not show that the goal is met: the load generators of an aborted run overlapped its first run. The median of the three is 0.62, and `wake-ups.md` has 0.66 and 0.70.

## Method

One binary took 1.13 to 2.04 cores on one machine within 25 minutes, so alternating runs cannot resolve a few percent. Each variant therefore ran for 30 s **at the same time** as the
unchanged binary, with two or three networks on one machine. Two copies of the unchanged binary then differed by 0.9 and 0.1%. Sharing the machine raises every p99.

Before designing a mechanism for a lead, I made its work rarer, without regard to safety. That estimates what the mechanism could gain. `experiments/low-rate-cost` has the first seven rows.

## Variants

| Variant | CPU after 12 s of warm-up, %, two runs | What it would cost |
|---|---|---|
| Heartbeats every 330 ms instead of 200 | −3.1; −2.6 | One late heartbeat nearly reaches the election timeout |
| Acknowledgements every 8 s instead of 2 | −4.0; −0.9 | Outcomes and retries up to 6 s later |
| Log entries of up to 3 s instead of 1 | −2.1; −2.3 | A leader's crash delays the open entry three times as long |
| Transit and arrival budgets of 155 and 145% of the interval, instead of 135 and 120 | −2.1; −1.4 | p99 of 175 ms, against 164 and 161 |
| `Prepare` 70 ms before finality instead of at least 170, which lengthens entries | −2.1; −0.2 | Less slack for a slow fsync |
| Checkpoints for witnesses every minute instead of every second | −0.6; −1.8 | Rollbacks go undetected |
| Cursors every 20 s instead of 5 | −0.5; −0.9 | Larger outboxes, and a stalled link is reported later |
| **All seven** | **−12.0; −13.3** | p99 of 171 ms, against 157 and 156 |
| No interim blocks for last hops | −1.2; the second run was aborted | p99 30 ms higher, in a noisy run |
| `SCHED_BATCH` for all processes | −1.7; −0.4 | Specific to the host |
| No heap profile, and `MADV_FREE` for released pages | −0.7; +0.1 | |
| One thread instead of two on a hub's replicas | +2.2; +0.2 | |
| No batch of signatures is verified anywhere; only a bound | −20.1; −18.5 | The trust model |

## Wrong guesses

- I expected acknowledgements, cursors and witnesses to be a large fixed cost, since each needs certificates that nobody waits for. At a quarter of their frequency or less they save about 4% in sum.
  Letting them share existing checkpoints was therefore not built.
- Page faults are 9% of the samples 15 to 27 s into a run. I suspected that the runtime releases pages and faults them in again, but `MADV_FREE` changed nothing. After 75 s they are about 1%,
  so they are the first growth of the heaps.
- The heap profiler has 0.9% of the samples, but disabling it gained nothing measurable.

## The remaining bottleneck

| Messages/s, one run of 30 s each | 1 | 75 | 375 | 750 | 1,500 |
|---|---|---|---|---|---|
| Cores | 0.33 | 0.76 | 1.22 | 1.41 | 1.66 |

From 750 to 1,500/s, a further message costs about 330 µs. At that price, the messages are 0.25 of the 1.41 cores, and the nearly idle network is 0.33. The other **0.83 cores, or 59%**, grow only
until most ticks have a message. I attribute them to what is paid per block, certificate and delivery, whose number the latency target sets. The attestors show it: 0.14 cores at 750/s and 0.15 at 1,500/s.

That cost has no dominant part. Of 3,997 samples of the network's processes, 63 followers have 46%, 14 leaders 38% and 15 agents 16%. Each sample is in one row:

| Work | % |
|---|---|
| Signature checks, and signing | 17.8; 2.4 |
| `Apply` | 15.9 |
| Sockets and TLS between processes | 13.6 |
| Page faults, and garbage collection | 9.1; 3.4 |
| Go's scheduler and network poller | 8.9 |
| Raft and the rest of the ledger | 6.8 |
| The API's HTTP/2 | 5.5 |
| The rest of `Prepare`, and of admission | 3.8; 1.8 |
| Disk jobs | 3.4 |
| Other, with the agents' logic | 7.6 |

From 0.62 to 0.70, half needs 19 to 29% less CPU. All seven variants together would give 0.54 to 0.61, and free signature checks 0.50 to 0.57.
The only measured setting that reaches half is `--block-interval 140ms`, at a p99 of 306 ms (`block-schedule.md`).

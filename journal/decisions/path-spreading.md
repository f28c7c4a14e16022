# Spreading load over paths of nearly equal floor

On 256 cores the hubs' leaders limit the rate (multi-machine.md). In the reference workload 48.9% of the messages visit `hub-a`, and 44.7% `hub-b`.
Extra floor counts as overhead, so the question was how much load can move at what price.

## What can move

Calculated from the reference topology and flows, over all paths of up to four hops. Cells are the % of messages that visit `hub-a` / `hub-b`.
Windows of 15 s and of 10 minutes gave the same figures for the first three options.

| Tolerance, ms | Evenly over all paths | Evenly, no extra hop | Local search that knows the traffic | **Fewest hops, then a hash per pair** | Its messages with extra floor | Its mean extra floor, ms | Its mean hops |
|---|---|---|---|---|---|---|---|
| 0 and 25 | 48.9 / 44.7 | 48.9 / 44.7 | 48.9 / 44.7 | 48.9 / 44.7 | 0% | 0 | 2.370 |
| 50 | 47.0 / 46.1 | 47.0 / 46.0 | 46.2 / 46.2 | 46.2 / 46.2 | 4.0% | 2 | 2.359 |
| 100 | 46.1 / 46.1 | 46.1 / 46.0 | 45.3 / 45.4 | 45.3 / 46.2 | 5.0% | 3 | 2.351 |
| 200 | 46.1 / 45.9 | 46.0 / 45.9 | 45.1 / 45.2 | 45.0 / 45.9 | 9.2% | 11 | 2.348 |
| 600 | 51.0 / 52.5 | 45.6 / 43.5 | 42.5 / 42.5 | 43.5 / 44.0 | 20.1% | 68 | 2.330 |
| 2,000 | 57.6 / 49.9 | 41.7 / 42.7 | 38.8 / 38.8 | 40.0 / 42.6 | 36.0% | 367 | 2.309 |

- The two hubs are nearly balanced already, and most pairs have no second path within 200 ms. No option that was calculated gains more than 8% there.
- Spreading over all paths **adds** load from 400 ms on, because a detour through the other hub then fits the tolerance.
- Knowing the traffic gains at most 1.5 points up to 600 ms. It would need load reports between ledgers, and `route` could not work offline. Not built.
- A choice per message would split the busiest pairs too, but a lane detects loss from the order of one path, and ordered messages would wait on disk. Not built.

## The rule

`routing.FindPreferred` takes the paths within the source's `spread_tolerance_ms`, keeps those with the fewest hops, and picks by a rendezvous hash
of their ledgers. It depends only on the registry and the policy, so the gateway, `route` and `bench` agree. A lane's retry logic is unchanged;
its detour may now be faster than its preferred path. `bench` keeps the best floor, and classifies faults and shards by the preferred path.
A lane's route costs 36 to 42 µs instead of 23, once per revision.

The busiest hub's share in generated networks (`topology generate`), in %:

| Ledgers, hubs, seed | Before | Tolerance 0 | 50 ms | 100 ms | 600 ms |
|---|---|---|---|---|---|
| 60, 2, 1 | 58.9 | 58.9 | 52.4 | 44.7 | 42.0 |
| 60, 2, 2 | 54.7 | 54.7 | 46.2 | 45.5 | 36.9 |
| 60, 2, 3 | 56.6 | 56.6 | 55.2 | 51.5 | 36.5 |
| 60, 2, 4 | 43.0 | 43.0 | **48.7** | **48.2** | 42.0 |
| 163, 4, 7 | 41.0 | 40.8 | 39.1 | 34.9 | 31.8 |

Seed 4 is the price of not knowing the traffic: its hubs were balanced, and the slower one only gained pairs.

The default is 0, which adds no floor and no hop; it moves 1.9% of the reference traffic between exactly equal paths. At 50 ms, 4% of the messages would
be later, which is more than the 1% that set the p99. The default was not timed against the previous rule.

## Measured

32 × 8 cores, build 0eba767, 40 ms blocks, 25 s of load on a new network each, with the two settings alternating. Overhead is in ms, of the worst of four shards.
Every message executed and every audit was clean.

| Rate | Tolerance | p50 | p99 | Retries | MB/s sent by the two busiest machines |
|---|---|---|---|---|---|
| 150,000 | 0 | 201 | 385 | 0 | 167, 141 |
| 150,000 | 100 | 194 | 354 | 0 | 166, 145 |
| 200,000 | 0 | 202 | 420 | 0 | 208, 195 |
| 200,000 | 100 | 212 | 466 | 0 | 239, 210 |
| 250,000 | 0 | 269 | 10,527 | 274,004 | 292, 211 |
| 250,000 | 100 | 223 | 477 | 0 | 250, 230 |
| 250,000 | 0 | 211 | 458 | 0 | 261, 247 |
| 250,000 | 100 | 234 | 705 | 0 | 271, 258 |
| 250,000 | 0 | 234 | 673 | 0 | 275, 232 |
| 250,000 | 100 | 230 | 438 | 0 | 261, 232 |
| 300,000 | 0 | 542 | 25,264 | 869,673 | 269, 223 |
| 300,000 | 600 | 370 | 9,708 | 180,353 | 301, 283 |

Below the limit the difference is noise. At 250,000/s, three runs of three were sustained with 100 ms, and two of three without; that fits the calculated 6%,
but three runs do not prove it. Which machines win the elections varies between runs and may matter as much.

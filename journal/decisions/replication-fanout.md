# Followers forward a busy leader's blocks

All but the last section describe commit e47890b. The product has the same design, in `internal/ledger/fanout`.

## Problem

At 250,000 messages/s the hub leaders' machines sent 250 MB/s each, and never more than 301 MB/s, while a third of their CPU was idle
([multi-machine-results.md](../measurements/multi-machine-results.md)). Six of every seven bytes are copies of the log.

## Design

The leader still makes each follower's own append. It sends the entries to two forwarders, and with them only the heads of the other four appends. A forwarder
joins head and entries and passes them on. Followers answer the leader directly and get heartbeats directly, so Raft, the clock and the recovery rule see a
network that may lose or reorder appends, which they tolerate already. A forwarder's group is at most as large as the number of failures that the ledger tolerates.

Not built: a chain, with one copy at the leader, where one slow member delays every commit; and erasure coding, which weakens recovery.

## Measurements

One hub of seven between two ledgers, with 60,000 messages/s through it. 15 two-core hosts were emulated with `taskset` on one 32-core machine that other work
also used, so latencies are noisy. The cap is an HTB class per host. Runs took 16 s; all audits were clean. Direct replication is the same code without the switch.

| Route | Cap per host | Leader's host, MB/s | p99, ms | Leader, millicores | All seven, millicores |
|---|---|---|---|---|---|
| Direct | None | 129, 111, 112 | 332, 316, 414 | 465, 516, 564 | 2,059, 2,191, 2,350 |
| Forwarded | None | 49, 49, 49 | 246, 374, 330 | 378, 435, 478 | 1,988, 2,280, 2,388 |
| Direct | 100 MB/s | 83, 95, 96 | 11,674, 3,906, 9,658 | | |
| Forwarded, first rule (066fe8a) | 100 MB/s | 99 | 2,812 | | |
| Forwarded (12d75a2) | 100 MB/s | 49, 65, 49 | 279, 314, 376 | | |

Without a cap, total CPU and latency are equal within the noise, and the leader saves 16% of its CPU. Forwarding adds a network hop to a commit, so it starts only at 4 MiB/s
of log, and never within one host.

The first rule sent directly to each follower that lagged or had a long round trip. A saturated leader causes both, so it turned forwarding off when it was
needed. Now only a follower without any progress leaves its group. The simulator has no bandwidth limit, and did not show this.

The simulator did find another fault, in one of 800 seeds. A stall was measured against the commit index, which stops too when two failures leave no majority with a working route. It is now
measured against the leader's last index, and commits resume within 1.2 s.

## What stays on the leader

With forwarding, the leader used 90 to 180 millicores more than a plain follower. That covers admission, agents, publications and readers together. By linear
extrapolation, a hub at 300,000 messages/s of the reference flows needs about 1.1 cores and 125 MB/s. That rate was not run. Serving agents from followers would add a
second certificate collection and a read barrier per query, so it was not built. Streams move to a follower when the leader's machine is saturated.

Two other limits are not reached at that rate, by calculation. The busiest source sends 11.6% of the messages, or 35,000/s of its 85,000. That is about 9 MB/s,
which one connection's 256 KiB window carries up to a round trip of 29 ms.

## In the product

It was left out as a remedy for high rates only. On [one-core machines](../measurements/one-core-machines.md) it decides whether 30,000 messages/s fit: copies of the log were 25 of the 34 MB/s
that `hub-a`'s leader sent to processes, and the tunnel and the hypervisor take CPU per byte. These are single runs on the same machines, without a handover of a hub:

| Route | To followers, MB/s | The leader's machine: not idle; stolen, % | Mean publication delay, ms | Mean log write, ms | p50; p99 overhead, ms |
|---|---|---|---|---|---|
| Direct | 25.0 | 94; 18 | 189 | 76 | 352; 9,347 |
| Forwarded | 9.3 | 70; 4 | 20 | 19 | 186; 1,581 |

The second run also had the balancer's higher costs, and forwarded from 512 KiB/s. The product starts at 1 MiB/s and ends at half of that. With 2 MiB/s, a hub of the 163-ledger network sent 7.8 MB/s of direct copies from a machine that was 82% busy.

- A follower leaves its branch when it lacks what the best follower had one tick earlier. A saturated leader makes all late, and so keeps its routes.
- If only the route failed, the follower stays direct for 10 s. Without that, the route returned as soon as the follower had caught up, and delayed commits again.
- When both forwarders fail, no follower is better than another. Two silent ticks end those routes, and blocks are then at most 700 ms late in the test.
- Not built: a reference in the leader's own stream, with the entry through a forwarder. It keeps the order of all frames, but makes requests for signatures wait behind the entry.

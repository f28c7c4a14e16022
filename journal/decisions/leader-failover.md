Commit e47890b has the code that this file describes. The product has a narrower form of it, for a busy leader only; see [the ledger's manual](../../docs/internals/ledger.md).

# Replacing a hung leader in 0.4 s

## Problem

A hung or cut-off leader cost three timeouts: 0.7 to 1.2 s for its followers, 0.8 to 1.2 s for each agent, and 1 s for each client. The target for a hub's messages is a p99 of 1 s in all.

## Steps

- **Followers.** Short timeouts for every ledger would double the heartbeats of an idle network. A leader whose log grows by 1 MiB/s sends appends often anyway, so only its frames permit a 400 ms timeout.
- **Agents.** Followers know the names of the leader's subscribers, and a new leader sends them its status. Keep-alives no longer bound the failover.
- **Clients.** After 340 ms of silence the Go SDK asks the other replicas who leads. A shorter timeout alone would make distant clients reconnect all the time. The TypeScript SDK still waits for its timeout.

The `leader-*` scenarios, with seven ledgers at 10,000 messages/s on one shared machine, gave these p99 values of the affected messages:

| Fault | At first, ms | After the fixes below, ms |
|---|---|---|
| Kill | 225 | |
| Pause | 635, 574, 600, 669 | 665 |
| The messages after the pause | 4,273, 3,208, 3,600, 3,468 | 156 |
| Partition | 1,818 | 811, 639 |

Three more seeds on ae1b5fe gave 657, 553 and 1,433 ms for a pause, 782, 521 and 2,081 ms for a partition, and 179, 164 and 800 ms for a kill. The third seed misses the target. Its busiest transit ledger has a
finality delay of 2 s, so its leader holds up to 1 s of blocks that must be submitted again, and probably too little traffic for the short timeout. At 20,000 messages/s it had 518 ms for a pause and
1,427 ms for a partition. The reference hubs have finality delays of 400 and 450 ms.

## What went wrong

- A cut-off leader kept its clients with heartbeats until it stepped down after 1.4 s. It now turns them away once its followers' timeout has passed. Stepping down that early would cost an election for each false alarm.
- A resumed leader reported its pause as the ledger's lag, and sources held their messages. A load report now needs a recent majority.
- A step to twice the capacity deposed healthy leaders. A follower now lengthens its timeout by five times a recent stall of itself or of the leader, by at most 1.5 s.
- With two of seven attestors down, each late one put a lost one back among the preferred five. Members that have not answered when a quorum is complete now go last.

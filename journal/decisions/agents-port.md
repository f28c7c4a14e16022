# The port of the agents' traffic, the transactions' timing and the producers' ticks

## Problem

On 4d697d5 the slowest 1% of the messages crossed an optimistic link. They spent 79 ms in the stage `claim` and 137 ms in `relay`: the proposer claimed every 60 ms, and the
receiver's leader reported a pending claim's maturity 160 ms late. [wake-ups.md](wake-ups.md) and [block-schedule.md](block-schedule.md) have e47890b's design.

## What differs from e47890b

| Part | e47890b | Now | Why |
|---|---|---|---|
| Keep-alives | The leader omits them unless a topic is awaited | The subscription declines them | An agent of 635ed7f would search for a leader every 1.2 s during an upgrade, and a watcher reads its log again after each search |
| A transaction that waits for a regular block | Any later last hop overtakes it | Only sends, batches and refusal reports may be overtaken | A batch admitted after rollback evidence executed before the stop. It did so at four of five phases of the tick in `TestDeliveryOvertakesSendsButNotRollbackEvidence` |
| A refused transaction's validity | Signed again by the client's clock | Never signed again | A client whose clock is 3 h ahead dated its repeat 3 h ahead of the ledger |
| A claim's block | Always at once | At once from rules version 4 on; before that the margin of 160 ms stays | Without interim blocks each claim would cost a certificate |
| Checkpoints for witnesses | A third of the neighbours per second | All of them | It ages rollback evidence by 2 s to save 350 writes/s |
| Exchange of ranks by load, sublinks | Built | Omitted | They belong to the flow control |

The TypeScript SDK has no producer that batches, in either tree.

## Gain by itself

A generated network of 10 ledgers, 24 links and a 3 s window, at 600 messages/s for 22 s, on 32 cores with a load average of 50 to 110 from other work. CPU times compare only
within a pair. Writes are the processes' write calls, those to files included. No audit had a violation.

| Alternating, before the block schedule | 1618464 | With the agents' changes (0b9d920) |
|---|---|---|
| Agents' writes per second | 2,240; 2,189; 2,176 | 1,833; 1,831; 1,835 |
| Replicas' writes per second | 3,676; 3,640; 3,692 | 3,398; 3,411; 3,466 |
| Agents' millicores | 352; 512; 466 | 295; 445; 406 |
| Replicas' millicores | 1,482; 2,185; 2,030 | 1,480; 2,218; 2,035 |
| p99 overhead, ms | 350; 346; 344 | 303; 310; 314 |

The producers' ticks are a loss without the schedule: they took the mean of `submit` from 10 to 27 ms, and `block_wait` stayed.

| Slowest 1%, ms, with the schedule | p99 | `submit` | `block_wait` | `claim` | `relay` |
|---|---|---|---|---|---|
| 4d697d5 | 305 | 12 | 89 | 79 | 137 |
| e47890b | 153; 153 | 54; 54 | 89; 84 | 0.3; 0.4 | 8; 10 |
| 76d04c9 | 151; 158 | 56; 57 | 76; 73 | 0.6; 0.4 | 8; 14 |

At 4,000 messages/s, single runs had a p99 of 335, 156 and 186 ms. The load average was 140 during the second and 160 during the third, whose `apply` and `signing` were half as long again.
Side by side at that rate, once, e47890b and bef6210 both had 150 ms. The replicas took 2,009 and 2,240 millicores, and the agents 344 and 370.

## The first minute

The replicas still made 1,100 more writes per second than those of e47890b. I suspected the new heartbeats between leaders, and then the read lease. A count by frame kind in virtual time showed
2.8 times as many Raft heartbeats, without any read. For a minute after its start a ledger asks each witness for lost batches twice per second, and the witness confirmed each query with a Raft round of its own.
A network that was over a minute old made 2,383 writes per second, a new one 3,266.

| Side by side, twice | Replicas' writes per second | Replicas' millicores |
|---|---|---|
| One round per query (60dc605) | 3,187; 3,252 | 1,549; 1,274 |
| Polls at the same block times, gathered for 10 ms (8abfda0) | 2,634; 2,637 | 1,461; 1,192 |
| e47890b, which has no such poll | 2,206; 2,167 | 1,306; 1,048 |

The common times alone saved 74% of a hub's heartbeats in virtual time, but only 230 writes per second on the busy machine, where the queries arrive further apart than a round takes.
Rarer polls were not built, because a rolled-back ledger would serve for longer.

## Other findings

- A first comparison showed 74% more log entries than e47890b. Its load had the period of the ticks, so each run had one fixed phase. With another period the counts were equal.
- A standby that had yielded to a slow primary took 10.2 s to take over again, and so missed the 10 s within which it distrusts that primary. The primary can just meet one `lagTimeout` before it misses the next.
  That period is now three of them. `TestStandbyKeepsALinkAlthoughTheSlowPrimaryWinsRaces` had passed by its phase.

# A permanent refusal stops its ordered channel

## The problem

The ledger fenced a channel only after a transient refusal. Two producers with three channels each sent a message every 10 ms while `link remove` and `link add` ran four times.
A channel executed message 118 after 34, although its sender followed the manual. `link pause` does not show it: a route uses a paused link if there is no other.

## Options

| Option | Result |
|---|---|
| One message in flight | No rule needed, but 900 messages took 46 s where pipelining takes 2 s |
| Fence with the refusal's own code | Not built. The SDKs of 635ed7f drop a message of unknown fate that gets a permanent code, so they would lose valid ones silently |
| Fence with `rate_limited`, which those SDKs resend | Not built. A backlog of N refused messages would take N round trips at a rate that halves each time |
| Fence only in scoped transactions | Not built. Earlier SDKs would see no change, but a TypeScript batch with a free-text key has no scope, and would still skip |
| Fence with `paused`, until the permanent refusal is acknowledged | Built, and wrong. The SDK of 635ed7f acknowledges a permanent refusal at once, so its next transaction passed the messages that the fence had refused: 2 of 2 runs executed 141 or 139 in place of 115 or 112 |
| The same, and the first fenced send moves the fence to its own sequence | Chosen. To an earlier SDK it is an ordinary transient refusal: 4 of 4 runs passed with that SDK |

The fence moves once. If each fenced send moved it, a producer with `ContinueAfterRefusal`, which never drains its window, would be refused for ever.

## Below rules version 4

At first the producer only stopped at the refusal, and the messages in flight could still be saved. That is a skip, so it now keeps one message per channel in flight, and TypeScript refuses a batch with several.

| Option | Result |
|---|---|
| Pipeline after a message has been saved | Not sound: a revision can remove the path between two transactions, and restore it |
| One transaction in flight, with messages that share every cause of a refusal | Not built. The SDK would have to mirror each of the ledger's permanent refusals, in two languages, for a state that one command ends |
| One message in flight | Chosen. It is the rule of version 2, and deletes the case of version 3. The upgrade steps activate the rules before they change the SDKs |

The signal of the next section went with that case: a replica that reports no version cannot have version 4.

## Replicas that report no rules version

A heartbeat of 635ed7f has the ledger's revision. If that is at least the client's, and the client's has rules version 3, the ledger has fences. The earlier skip came from treating "not proven" as
"pipeline anyway", not from this signal. With it, 2,853 messages took 10 s against replicas of 635ed7f, with four pauses of the ledger; without it, 900 took 46 s with none.

## A batch line whose channel is unknown

It stops every later ordered line. The command cannot know that the line belongs to another channel, and a skipped message cannot be repaired, while an unsent one can. Unordered lines are still sent.

## Found on the way

The transactions that resend a refused message of unknown fate had no scope, because their builder receives no heartbeat. A ledger that was restored under rules version 4 refuses those until
the sender's keys are reconciled, so each such recovery ended in a gap.

## Producers that continue

The fence first applied to every producer. One with `ContinueAfterRefusal` then lost about 95 of 600 valid messages behind one invalid one: all that were in flight.
Resending those would take a round per message while a ledger is really paused, because both refusals have one code. A mark in the producer's ID would have had to share the
prefix that rules version 3 reads. So a scoped transaction has the byte `continues`, which turns off only the fence of a permanent refusal.

# One state machine per ordered channel

## The problem

The Go SDK had four ways to skip an ordered message, each of them a guess about what the sender knew:

| Guess | Counterexample |
|---|---|
| A payload that equals a failed one is its repeat | A sender that ignores errors sends `tick`, `tick`, `commit`. One tick is saved, and then `commit` |
| A sender that got a gap's error has handled the gap | It repeats the send that failed, which is then saved past the gap |
| Messages in flight behind a refusal are fenced, or else rare | Below rules version 3 the ledger saves them |
| The ledger has fences if its revision is at least the client's | A producer that started during `ledger pause` saw an older revision, treated m2 as an unknown fate, and lost it to the second guess. The channel executed m1, m3 in 4 of 4 runs |

Barriers, gaps, stops, resuming stops, a queue of payload hashes and a copy of the ledger's fences each held a part of a channel's state, under two mutexes and five atomics.

## The decision

`client/internal/ordering` holds all of that state as one `Channel` with four states, and no guess leaves a state: only `Flush`, `ResumeChannel`, `ReconcileRestore` and the answer to a key's repeat do.
A mistake in the remaining logic stops a channel, where before it skipped a message. TypeScript has no producers, so it has the same machine without Stopped. Both run `testdata/ordering.json`.

Two observations removed most of the code:

- **The client needs no copy of the fences.** After a refusal the producer starts no transaction until its window is empty. So no transaction in flight acknowledges a fence that refused one of its channel's messages,
  and "behind a failed message" equals "fenced". That is one comparison of indexes.
- **A sender that waits for each result needs one check.** An unknown fate that arises after `Client.Send` has started belongs to a concurrent message. The second check in the shared producer's queue protected nothing.

`BenchmarkProducer` with ordered messages, on 4 cores of a loaded machine and alternately, took 1,355, 1,660 and 1,406 ns per message before, and 1,370, 1,508 and 1,471 ns after.

A seeded model of an application, a producer and a ledger checks the machine. It caught five of six planted mistakes; the sixth needs a second sender, and has a test of its own.
The wait for an empty window is outside the package, so a second seeded test runs the real producer against a ledger whose fences cover all channels. It fails without that wait.

## Ledgers without fences

| Option | Result |
|---|---|
| Assume fences everywhere | Wrong on data of 2c549c8 and ea271bc until `activate-rules`: the ledger refuses m1 and saves m2, even within one transaction |
| Assume fences nowhere | One message per channel and round trip. In a test with a leader change, one channel then saved 293 messages before its timeout, in a run of 96 s. Unusable as the default |
| Infer fences from revisions, and wait while in doubt | Safe, but a client whose registry is ahead of its ledger stays that slow |
| The heartbeat reports the rules version | Chosen. One bit per producer remains. Replicas of 635ed7f report nothing, so a new producer is slow, and safe, until they are upgraded |

The bit alone is not enough: m1 may be applied before the upgrade and answered after the heartbeat that reports it. So a message that was transmitted without the bit holds back its successor until it has a result.

## Options not taken

The last two were [taken later](permanent-refusals-fence-a-channel.md), and so was the inference from revisions, for replicas that report no version.

- **Make every refused unknown fate a gap.** That deletes the resends, about 250 lines. But each outage that ends in `paused` or `rate_limited` would need a person, and programs rely on the documented resend.
- **Stop a channel for all senders.** The messages in flight of a second producer are not fenced, so the client could not tell their fate, and two producers would resume each other's channels.
- **Stop at a permanent refusal.** The ledger adds no fence for one, so the messages in flight are saved anyway. It needs a new ledger rule, under which producers of earlier SDKs would lose valid messages behind an invalid one.
  The sender gets the refusal in order, and the manual names the exception. A permanent refusal that the sender cannot see, after an unknown fate, is a gap.
- **Let a batch line whose channel is unknown stop every ordered line.** One syntax error would then end a whole file of unrelated channels, against the manual. It stops only the lines with a key.

## Found on the way

- A transaction's refusal with a permanent code, such as `invalid_argument` for a wrong clock, stopped no channel, although it says nothing about the messages.
- A recovery dropped a refused message silently if a concurrent one of its channel was saved, or if the refusal was permanent.
- `send --batch` sent the ordered lines without a key past a bad line, and called `Flush` before each keyed line, which resumed every stopped channel of the producer.
- `TestStreamThatEndsOverloadedLeavesNoUnknownFate` failed when connecting took longer than its `StallTimeout` of 200 ms. The first heartbeat then ended the session while the transmitter started:
  the error was `unavailable`, with or without an unknown fate. A stalled producer now starts no transmission, and the test needs no timeout.

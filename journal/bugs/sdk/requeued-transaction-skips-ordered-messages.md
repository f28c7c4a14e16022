# A requeued transaction let a producer skip ordered messages

**Found by** a model tester (ordered channels) on 54749450, and by another (clients) with a plain `overloaded` in place of a pace.

**Symptom.** `send --batch` over a link with a `rate_limit` executed line 2,101 directly after line 1,500, without a fault, in 16 of 45 batches.

**Cause.** Rate-limited messages waited in a list until the window was empty. `requeueRefused` emptied the window without returning them to the queue.
The next transaction had later messages, and its `Acknowledged` ended the ledger's fence. The order depended on every retry path being right, and this was the third release in which one was not.

**Fix.** That path now requeues them. And `admitOperation`, the only way into a transaction, checks the rule itself: the channel's previous message has its result, is in the same
transaction, or is in an unanswered one while no refusal is waiting for its acknowledgement. It reads the window, so a retry path has nothing to report, and one that misplaces a message only delays the later ones.

**Options.**
- The requeue alone: 0 of 600 seeds fail. The check alone, with the requeue disabled: 0 of 200 skip a message. Neither: 5 of 200 do.
- A position that the ledger checks. Not built: the SDK must keep the order below rules version 5 too, and the fence is already such a check within one producer.
- One sorted queue without the list. Not built: each answer would move the whole buffer, and a wrong path would still skip.

TypeScript has no messages in flight behind each other: each batch is one transaction, and every write passes `submitInOrder`. Concurrent calls have no predecessor, as in Go's `Client.Send`.
Making them wait for each other would limit a channel to one call per finality delay, so it was left.

**Tests.** `TestProducerKeepsOrderUnderSeededFaults` and `TestClientKeepsOrderUnderSeededFaults` (TypeScript), both against the real gateway in `test/faultyledger`.
The first two versions of the harness missed the bug in 200 seeds: a link shares its limit only in a network with a second client. The answers also have a delay now, so that the producer transmits more before it learns of a refusal.
The TypeScript test fails without its wait for recoveries, and without the keys of messages. The Go test found the stored `backlog_full` of [transient-refusal-stays-under-its-key.md](transient-refusal-stays-under-its-key.md) in its first 48 seeds.
A seed fixes the faults and the workload, but not the schedule of goroutines. The harness has no restore.

**Cost.** One index and one pointer per message. The throughput was not measured.

**The lead on `IsFenced`.** `abandonTransaction` reports a message in flight as unsaved if an earlier one of its channel has failed. That holds while the fence does, so it was false only after this skip.
A model tester (clients) showed it with interrupted batches, in 4 and 9 of 96; with the fix it is 0 of 96.
The seeded test checks every "no effect" against what the ledger saved, and has found none in 2,000 seeds.

**The changelog's step.** "Send the file from there" executed the lines of other channels twice. The step is now to send only the lines that have an error.

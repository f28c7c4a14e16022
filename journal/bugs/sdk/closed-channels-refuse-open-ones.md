# 65 closed channels made a batch refuse the open ones

**Found by** a model tester (clients).

**Symptom.** A batch had one line for each of 70 closed channels, and then of 100 new ones. 105 lines failed with `paused: not run`, and a repeat of the file met the same.

**Cause.** A producer's 65th fence covers its whole stream.

**Fix.** The Go producer sends a message again if a fence of another channel's permanent refusal has refused it. Those channels are stopped by then, so each round removes at least 65 of them.

**Rejected by argument.** No fence for `channel_closed`: if the channel is deleted between two messages in flight, the second is saved without the first. More fences only move the bound.
The same repeat after transient refusals: a paused ledger with 80,000 channels would need 1,200 rounds to fail them. That case stays a known issue.

**Test.** `TestPermanentRefusalsOnManyChannelsFailNoOtherChannel`.

**Cost.** One round trip per 65 refused channels. A TypeScript caller still gets the `not run` refusals, and sends those messages again itself.

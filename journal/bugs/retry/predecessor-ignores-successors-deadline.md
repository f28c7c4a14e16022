# A predecessor waited for a resend past its successor's deadline

**Found by.** A model tester (failover): `successor-expires-behind-waiting-predecessor`.

**Symptom.** After a hub's relapse, a message with 8 s expired at its destination while its predecessor with 24 h waited 15 s for its resend. A queue on
the resend path and the choice of a detour had the same effect.

**Cause.** Seven choices of the scheduler read the shortest timeout of the message's own group. A deadline passed to predecessors only in the resend of the successor.

**Options.** Lowering the timeout of the predecessor's whole group is simple, but makes a client's entire backlog urgent, and leaves the predecessor behind
all older messages. Moving it to the successor's group would forbid the detours that only its own timeout allows.

**Fix.** Under rules version 5, a predecessor whose group's timeout ends after a successor's deadline moves, with its state, to the urgent group of its own key
(`retry/inheritance.go`). Every choice reads `getMinTimeout`, so none needs a case for channels. Expiry and the slowest allowed path still follow the
message's own deadline. The walk along the channel runs in the timers' budget.

The simulator then found an eighth choice, which is made only at the save: a predecessor stayed withheld behind a reported stop while its successor was sent because
it could not wait for a probe. The walk now repeats that choice with the inherited deadline.

**Test.** `TestWithheldPredecessorIsSentWithASuccessorThatCannotWaitForAProbe`, `TestPredecessorsInheritADeadlineAndOtherChannelsDoNot` (three cases, which fail under rules version 4), `TestPredecessorOutlivesTheDeadlineThatItInherits`.

**Cost.** A lookup per ordered message while its channel stays in one group. Otherwise two loads per message, and up to twice as many groups.
A predecessor stays urgent after its successor has expired.

# Four leads on the order across restores and processes

**Found by** reading; see [stalled-producer-reorders-channel.md](stalled-producer-reorders-channel.md) and
[buffered-message-precedes-lost-messages.md](../restore/buffered-message-precedes-lost-messages.md). The first two were shown on a fake ledger only.

**Fixed: a repeated reconciliation resumed a later stop.** The first one recorded the incarnation from a registry refresh that could fail, so the repeat counted as the first. It now also takes the incarnation that
its own stream has reported. Test: `TestRepeatedReconciliationKeepsALaterStopAfterAFailedRefresh`.

**Fixed: a producer that an outage had stopped never learned of the restore.** The stall gave it a new ID, which started in the new incarnation, so after an operator's reconciliation it saved its failed message before the lost ones.
A producer that has saved ordered messages now keeps its incarnation until a ledger has answered `rolled_back`, as one without a stall does. Test: `TestProducerThatAnOutageStoppedLearnsOfTheRestore`.
That refusal stops only the channels of one transaction, so the procedure still stops each sender before it reconciles.

**Open: a second process overtakes a message of unknown fate that has no key.** Neither that process nor the ledger knows that the message exists. A ledger that refused the older transaction
would turn the wrong order into a skip, and would refuse honest concurrent senders. Waiting out the validity costs each new process an hour. Only the caller can name the predecessor, and its key does that.
Test: `TestKnownIssueSecondProcessOvertakesAMessageWithoutAKey`.

**Refuted: a send during `ReconcileRestore` can precede the lost messages.** So can one just after the call, which the SDK cannot tell from the first lost message. The call is the caller's explicit resumption.

**Argued later, for the second process.** A leader could refuse a transmission whose sender was last heard of before another connection of that client sent on the same channel. A live sender would transmit again, and a dead one would not.
That needs a token in every submission of both SDKs and of the JSON API, and state per channel that survives a change of leader. It still turns the wrong order into a missing message, which only a key lets the caller repair. [A variant with dates](second-process-overtakes.md) was built later, and rejected.

# Admitted limits of a restore and of the sequencer

**Found by** model reviews, and listed in the manual.

## Fixed or refuted

**`ledger losses` had no row for a stream that only lost blocks opened.** Neither end need know of such a stream, so the command now lists every outbound stream that the backup lacks, marked `unopened` in JSON.
That costs up to one row per destination and application. Test: `TestLossesIncludeAStreamThatOnlyLostBlocksOpened`.

**A fork at the sequencer's restore.** The restore needs the revisions of every other ledger, also if the sequencer runs. A revision that only the sequencer had is lost with its blocks, and a directory that
still has it is refused. Tests: `TestRestoreOfARunningSequencerNeedsEveryOtherLedger`, `TestRevisionThatTheRestoredSequencerLostReachesNoLedger`.

**A lost end of the log passes as an old disk.** It is one, and it cannot be told from an append that a power cut tore. Every start treats its disk as possibly old, so nothing confirmed is lost.
Tests: `TestReplicaWithoutTheEndOfItsLogLosesNoConfirmedSend`, `TestLogWithoutItsNewestSegmentIsAPrefixOrCorrupt`.

## Open

**A fork with `--sequencer`** remains [across a partition](../registry/two-sequencers-fork-the-registry.md).

**Callbacks of the backup's messages cannot send.** The record of which callbacks ran is what was lost, and a repeated send would execute twice under a new ID. Even a message that its destination decided after the restore
may have had its callback, through a lost `resolve`. Test: `TestKnownIssueCallbackOfTheBackupsMessageCannotSend`.

**Messages sent during the outage have unknown outcomes.** A source sees the same whether its destination is down, or executes and loses the acknowledgements with its blocks. Only the operator could name
the time of the loss, and a wrong time would execute messages twice. Test: `TestKnownIssueMessageSentDuringTheOutageBeforeARestoreNeedsResolution`.

**A restore undoes `archive detach`,** like every other transaction of a lost block. The ledger then keeps more history, and the manual says to repeat the command.

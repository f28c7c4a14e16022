# Another ledger's unnamed log with only revisions overwrote a ledger

**Found by** a model review of the journal, and shown by a test on real processes.

**Symptom.** A network of 2c549c8 was killed before its first state commit. One replica got the directory of another ledger, which had installed only revisions. After the upgrade that log won the election,
and a confirmed call was lost.

**Cause.** A revision proves the network but not the ledger, and such a log was kept.

**Fix.** It is discarded like a log of empty blocks, if the process has those revisions. The leader installs them again.

**Not changed.** The log is kept if the host lacks one of them, because it may be the only copy. The reused heights of discarded blocks had no batch and no decision. A log with refusal reports is refused unchanged.

**Tests.** `TestUnnamedLogWithOnlyRevisionsOverwritesNoLedger`, which lost the call in one of two runs, and `TestUnnamedLogIsDiscardedIfItHasOnlyKnownRevisions`.

**Cost.** None.

# The archive joins histories only by comparison

**Problem.** After a restore, the archiver must decide whether the records that the ledger has pruned are in an earlier incarnation's directory. It inferred that from incarnation
numbers: `BackupHistoryNext` from the ledger, start files, and fork markers that cancelled them. Each fix added a case, and six expected failures remained: four false gaps, a
hidden gap and false damage.

**Decision.** The ledger keeps the checkpoint of its last pruned record (rules version 4). The archiver saves it, and that of the first retained record, whenever it skips records.
One function, `findGaps`, serves the archiver and the lookup: equal checkpoints give common prefixes, those are closed transitively, and each directory's absent ranges are reduced by
what the others have within them. No file holds a conclusion, so none can outlive its premise, as a fork marker did after an undone rollback.

**Why equal checkpoints suffice.** The old comment said that a root covers the ledger's state. It does not: it covers one block's batches and outcomes. The argument is that height,
time in milliseconds and root identify one block, and a block has one past.

| Option | Result |
|---|---|
| Read the last pruned record in `prune`, and store its checkpoint in the state | Rejected by reading: `trimQueue` releases in several steps and reads no record, so this adds cold reads of whole records to the replica's loop |
| A queue of checkpoints beside the history, with one record more | Chosen. About 50 bytes per block with decisions, and no read in `Apply` |
| Keep the last archived record unpruned | Rejected by argument: it fails without a cursor, which is the case after `archive detach` and some rollbacks |
| Compare each absent range with the other directories directly | Tried first. `TestOlderBackupFillsAGapOfAnEarlierDirectory` showed a false gap when two directories each had a part of the range |
| Also keep the checkpoint of each backup's last record | Not built. It would give the exact start of a true gap, but needs a list that grows with the restores |

**Cost.** A true gap is less exact. With 20 archived records, a backup of 5 and 9 pruned ones, the report was "6 to 9 missing", and is "1 to 8 unverified, 9 missing". Below rules
version 4, and in an existing archive, a restore without an overlapping record gives an unverified range although the archive may be complete. Unverified ranges are in `gaps`, so a
script that alerts on that list misses no true gap.

Below rules version 4, the archiver still continues within one incarnation if the ledger has pruned exactly the archived records. That is the normal state of a lagging archiver,
and a report would mark every such archive for good.

**Interrupted writes.** Each directory stores its synced index before the cursor moves. A byte length was the first plan. But a repair copies records again with other
certificates, so the length would have to decrease, and would then hide an unfinished repair. The index never decreases, and also shows a segment that was cut at a frame boundary.
It costs one atomic file write per ledger and sync, at most every 2 s.

**Check.** `TestLookupReportsADefectExactlyIfARecordIsNotArchived` builds three incarnations from random backups, with random pruning and skipped archiver runs. It passed with
3,000 seeds, and runs 100.

**A stall of the comparison.** The archiver was once seen to stall in its check after a pause of the stream. One cause is shown: the check opened a stream for the previous record, and
waited a minute if a rollback had removed exactly that record. It now reads the bounds first (`TestRollbackCheckDoesNotWaitForARecordThatTheLedgerLacks`; 60 s without that). It is not
shown that this was the observed stall. On 635ed7f, none occurred in 46 rollbacks under a paused archiver, or in 20 paused copies of 50 MB. A deadlock of the two streams over the
client's response memory was a second guess. By reading, it needs a record above 16 MiB, and the server ends it after 10 s.

**An interrupted skip.** An archiver that stopped between a skipped range's checkpoints and the next segment left no sign of that range. After a restore, those checkpoints joined
the two directories, and the range was reported nowhere. A lookup now also takes the last saved checkpoint as the end of its directory. Writing the synced index first would instead
show a false gap until the checkpoints follow (`TestInterruptedSkipBeforeARestoreStaysAGap`).

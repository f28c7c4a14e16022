# A restore from a file was refused or hung in three cases

**Found by** model testers (restore).

| Case | Cause | Fix | Test |
|---|---|---|---|
| A ledger that is being retired was refused with `unknown_ledger` | `CheckActive` refuses every phase but `active` | Only `retired` is refused, as without `--from` | `TestLedgerThatIsBeingRetiredIsRestored` |
| After `ledger finish-restore`, the next restore from the same file signed nothing, and failed after 2 minutes | The progress record still said `signed` | A restore is resumed only while its permit is valid or a replica runs. A check for an applied permit alone would still hang after an interrupted `finish-restore` | `TestRestoreFromOneFileIsRepeatedAfterFinishRestore` |
| Step 3 failed with "no restore is known here" for 1 to 3 s after step 2 | A host with a running process used its saved revisions | Step 3 asks the sequencer and other ledgers | The same test, which does not wait between the steps |
| While a stopped ledger awaited its permit, `health` told a restarted neighbour to restore it again | The diagnosis of a stopped witness ignored a signed restore | It gives that witness's own remedy | `TestNoRemedyRestoresAWitnessWhoseRestoreAwaitsItsPermit` |

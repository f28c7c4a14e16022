# The dry run of a restore failed although the restore succeeded

**Found by** a model tester (the operator's tools).

**Symptom.** After a stop of the network, ledger `a` waited for its lost witness `b`. `ledger restore b --from FILE --dry-run` said that no ledger answers.

**Cause.** Such a leader lists its revisions only after the restore has told it which ledgers to do without, and a dry run sends no such request.

**Fix.** The dry run reads the replicas' status of a ledger that does not answer. If it waits for a restored ledger, directly or through others, it counts as reachable with the directory's revisions, and the command says so.
Sending the request was not chosen: it ends the comparison of the clocks with that witness, and a dry run must change nothing.

**Test.** `TestDryRunAcceptsALedgerThatWaitsForTheRestoredOne`, which was an expected failure.

**Cost.** The dry run cannot check that ledger's revisions. A status names only one awaited witness, so the verdict for a ledger that also waits for a second, stopped one can still differ from the restore's.

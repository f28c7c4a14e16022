# A restore took the number of a revision that a surviving disk had

**Found by** a model tester (the operator's tools).

**Symptom.** The sequencer died with another copy's revision 1 in its log. Its restore became revision 1 on the other ledger. The sequencer continued from a
surviving disk, installed the first revision, and did not serve.

**Cause.** A restore ignored [the announcements](../consensus/fork-before-finality.md) for the restored ledger, as if every disk were a backup.

**Fix.** It stops like any other change, and names `registry resume` in the proposing directory. `--ignore-proposals` overrides that, which is safe if
every disk is from before the proposal.

**Limit.** Without a running replica that has the announcement, this is [the open case](two-sequencers-fork-the-registry.md) of two sequencers.

**Test.** `TestRestoreKeepsTheNumberOfAProposalToItsLedger`. It replaces a test that demanded the exemption.

**Cost.** If the proposing directory is lost too, a disk that may have the revision cannot safely be used for the restore.

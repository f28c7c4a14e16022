# A later command committed a killed replacement without its check

**Found by** a model tester (operator tools), on d6840f4.

**Symptom.** `replica replace` was killed after signing. Two other replicas of five stopped. `client add` committed the proposal, the replica emptied its disk, and the
ledger stopped.

**Cause.** Only `replica replace` itself checked the other replicas.

**Fix.** The command that resumes the proposal repeats the check, and discards the proposal if it fails.

**Tests.** `TestInterruptedReplacementIsDiscardedWithoutAQuorum`.

**Cost.** That command fails, and must be repeated.

**Second fix.** The first version discarded the proposal whenever the command's sequencer answered. With `--sequencer`, that is not the ledger that got the proposal,
which may have committed it, and the next change would have forked the registry. It is now discarded only if every ledger that may have received it answers; otherwise
it is committed without the check. `TestSubstituteSequencerDoesNotDiscardAReplacement` shows that.

# The list of failed messages reported kept payloads as lost

**Found by** a model tester (clients), in the fix for failures that only the source records.

**Symptom.** While messages expired, `messages --failed --batch` printed "no ledger keeps the payload" for thousands that the destination had.

**Cause.** It read the destination's history first, and then the source's events up to a later end.

**Fix.** It ignores settlements after the end that the source's log had before the history was read.

**Test.** `TestFailedListHasThePayloadsOfMessagesThatFailMeanwhile`.

**Cost.** One request.

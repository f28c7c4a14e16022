# The failed list omitted messages after a restore of the destination

**Found by** a model tester, on ea271bc.

**Symptom.** `messages --failed` lacked messages that the source had settled as expired, so a resend skipped them.

**Cause.** The list came from the destination's history, and only ID conflicts from the source's events.

**Fix.** It adds every failure in the source's events. `--batch` has no payload for those, and exits 1 if one is ordered.

**Not fixed.** No ledger has the payload: the source released it when it settled.

**Test.** `TestFailedListHasFailuresThatTheRestoredDestinationLost`.

**Cost.** Every list reads the source's event log, and twice if it has such a failure.

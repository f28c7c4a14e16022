# Open: a restored source resends its kept messages late

**Found by** a model tester (the operator's tools), on real processes.

**Symptom.** Over an optimistic link of 15 s, a ledger was restored 3 s after 20 sends with a timeout of 45 s. All expired. With a timeout of an hour, 19 executed after 53 s instead of 18 s.

**Cause.** The destination refuses every attempt of the earlier incarnation. The source's scheduler does not use that fact, and waits for the usual timeout of a round trip.

**Option**, not built: queue every attempt in transit for a resend when an incarnation starts, without blaming its path. That changes what a block computes, for messages whose outcome is true today.
It also needs a rule for a destination that gets the revision later, and so refuses the early resend.

**Test.** `TestKnownIssueRestoredSourceLetsKeptMessagesExpire`.

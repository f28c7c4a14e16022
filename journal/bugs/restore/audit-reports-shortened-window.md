# Open: `audit` reports a shortened window after two restores of a source

**Found by** a model tester (records), on real processes, in 4 runs of 4.

**Symptom.** A source was restored twice from one backup, and a kept message executed over an optimistic link in between. `audit` then exited 1 with `window_shortened`. The proof verified, and the message had executed once.

**Cause** [read]. The second incarnation uses attempt number 2 again, with the same chain. The audit allows for a restore only if the chains differ, so it compares the new attempt's send with the lost attempt's arrival.
After a restore from an older and then a newer backup, two runs had one `broken_chain` and one `unknown_attempt`, for messages that expired. That was not reduced, and probably has the same cause.

**No fix was tried.** Holding this violation like `broken_chain` is a new exemption in a checker, which needs a test that a really shortened window after a restore is still reported.

**Test.** `TestKnownIssueAuditTakesAReusedAttemptNumberForAShortenedWindow`.

# Concurrent keyed sends exceed a link's share

**Found by** a model tester (record of requests). It is open, and ea271bc has it too.

**Symptom.** A batch of 1,000 keyed lines is saved in 8 s over a link of 10/s, and another client's message expires.

**Cause.** Admission checks a single send against the applied state, so all that are in flight pass together. An owner's guarantee is charged only while it is positive, so the excess is never paid.

**Failed attempt.** Charging the whole excess passed the script. But over a link of 2/s, 136 lines of such a batch failed with `rate_limited` within 75 s, and 192 were saved.
Without the change all 1,000 are saved. Each was run once.

**Rejected by argument.** Counting admitted sends has the same defect: 64 sends take 32 s at 2/s, and a request times out after 20 s. The SDKs would have to wait longer too.

**Test.** `TestKnownIssueKeyedSendsExceedARateLimitedLink`, which is expected to fail.

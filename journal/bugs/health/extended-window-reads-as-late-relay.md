# An extended challenge window was reported as a late relay

**Found by** a model tester (optimistic links), after windows began to count only a link's uptime.

**Symptom.** The receiver was down for 35 s of a window of 50 s. After 70 s, `status` said `blocked_by: relay`, and `health` called the link stuck and overloaded.

**Cause.** Both computed the window's end from the time of the send.

**Fix.** The receiver reports when the window of its oldest valid, undelivered claim ends. A status uses that if it is later than its own estimate, and moves
`expected_by` with it. `health` reports the link as degraded, with `window_extended`. The first version took the time of any claim, but a false one can be
far beyond the range of a protobuf timestamp. Claims from more than a day ahead are now left out.

**Remaining.** Behind another batch, the end is a lower bound. The metric `link_stalled` and a source's retries know only the sender's side.

**Tests.** `TestStatusFollowsARestartedWindow`, `TestStatusHasTheWindowOfTheOldestPlausibleClaim`, `TestDiagnose`, `sdk/typescript/test/pending.test.ts`.

**Cost.** A read of an optimistic link's state scans up to 16 claims.

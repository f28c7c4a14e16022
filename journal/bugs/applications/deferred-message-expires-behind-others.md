# Open: a deferred message that could run expires behind another client's

**Found by** a model tester, under rules version 3: a client's deferred messages waited up to 34 s behind another client's 6,000. It was listed as a lead, and had no test.

**Cause.** A destination tries an application's deferred messages in one round-robin, and ends a pass after 16 deferrals in a row. While the others keep deferring, it gets through at most 64 per second.
The source hides that in most cases: it resends a client's oldest waiting message of each combination of send options, and all of them once that one has executed.

These are the times from the write that lets the message run, in the gateway's test harness with 6,000 messages of another client that keep deferring:

| The client's oldest deferred message | Timeout | Result |
|---|---|---|
| Is this one | 30 s to 1 hour | Executed after 3 to 4.5 s |
| Is another that keeps deferring | 30 or 60 s | Expired |
| The same | 1 hour | Executed after 110 s |

**No fix was tried.** It needs one schedule per client, as deferred callbacks have. That changes the stored state and what a block computes. Nothing is lost, and the outcome is true.

**Test.** `TestKnownIssueDeferredMessageExpiresBehindThoseOfAnotherClient`.

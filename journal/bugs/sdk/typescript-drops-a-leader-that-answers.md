# A slow TypeScript client dropped its connection to a leader that answered

**Found by** repeating the CI stages side by side on eight busy cores. `TestWorkerAndSubscriptionDoNotHang` failed in four of the first five runs.

**How it showed.** Of 1,500 concurrent sends over a link with a `rate_limit`, most failed with `unknown_fate`: "ledger a does not answer (no answer within 1050 ms)".
The leader had not changed, and was answering.

**Cause.** A request's watchdog destroys the connection, which up to 768 writes share. They all go to a follower, return, and queue on a new connection,
where the next watchdog fires. After 20 s of that they fail. The watchdog mistook two things for a silent replica:

1. Only successful responses extended it. The leader answered 786 requests with `rate_limited` in 2 s, and was dropped.
2. It counted the time for which the client's event loop was blocked, here by signing and starting the sends. Node.js runs due timers before it polls for I/O,
   so the watchdog fired before the requests were written.

**Fix.** Every response extends the watchdog. A timeout is eight consecutive timers, so a blocked event loop uses up one of them.

The test's workload, four clients at once on the busy cores, each stopped for 15 of every 45 ms; five runs each:

| Client | Runs with failed sends | Half seconds with a dropped connection, per run |
|---|---|---|
| Before | 5 | 7 to 26 |
| Only the eight timers | 3 | 1 to 3 |
| Only the refusals | 0 | 0 to 7 |
| Both | 0 | 0 |

Counting only the event loop's idle time was rejected without a trial: a client that is always busy would never fail over.
With about 7% of a core or less, the event loop is blocked for 10 s at a time. The replica then ends the handshake or the stalled request, and sends still fail after `requestTimeoutMs`.

The hundreds of `PromiseRejectionHandledWarning` lines came from the test, which had no handler on its sends until its end. It now awaits them, and fails with the first error.

**Tests.** The first two cases of `endpoint-watchdog.test.ts` failed without the fix. They use mock timers.

**Cost.** A request that waits has eight timers in turn instead of one. A client whose event loop takes longer than an eighth of the timeout per iteration fails over after eight iterations.

# A slow TypeScript client dropped its connection to a leader that answered

**Found by** repeating the CI stages side by side on eight busy cores. `TestWorkerAndSubscriptionDoNotHang` failed in four of the first five runs.

**How it showed.** Of 1,500 concurrent sends over a link with a `rate_limit`, most failed with `unknown_fate`: "ledger a does not answer (no answer within 1050 ms)".
The leader had not changed, and was answering.

**Cause.** A request's watchdog destroys the connection, which up to 768 writes share. They all go to a follower, return, and queue on a new connection,
where the next watchdog fires. After 20 s of that they fail. The watchdog mistook two things for a silent replica:

1. Only successful responses extended it. The leader answered 786 requests with `rate_limited` in 2 s, and was dropped.
2. It counted the time for which the client's event loop was blocked, here by signing and starting the sends. Node.js runs due timers before it polls for I/O,
   so the watchdog fired before the requests were written.

**First fix.** Every response extends the watchdog. A timeout is eight consecutive timers, so a blocked event loop uses up one of them.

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

**Cost of the first fix.** A request that waits has eight timers in turn instead of one. A client whose event loop takes longer than an eighth of the timeout per iteration fails over after eight iterations.

## The eight timers starved I/O

**Found by** a model tester (recent fixes). Without a fault, a client repeats: start a send, compute for 30 ms, yield with `setTimeout(0)`.
Its median send took 0.9 to 4.6 s, against about 0.3 s before the first fix, and it sometimes dropped the leader.

**Cause.** Consecutive timers do not imply a poll for I/O: Node.js stays in its timers phase while another timer is due. Starting or running a watchdog timer
updates the event loop's clock, which makes the application's 1 ms timer due again. The delayed I/O leaves more requests pending, each with its timers.

| Watchdog | Polls per about 600 sends | Median send | The same, with the ledger paused once for 1.5 s |
|---|---|---|---|
| None, as a control | 606, 607 | 193 ms | |
| One timer, before the first fix | 198, 215 | 290 ms | 292 ms |
| Eight timers | 38, 43 | 2.8 s, 3.8 s | |
| One timer, checked in an immediate | 163, 202 | 291 ms, 325 ms; 4.5 s in one of three longer runs | 5.4 s |
| One timer, started and checked in an immediate | 568, 571 (with the pause) | 190 to 193 ms | 191 ms |

The first guess was that only timers that fire do harm. The control refuted it: with one timer per request, which never fired, two thirds of the polls were missing.

**Fix.** The last row. The timer lasts the whole timeout. It starts in a `setImmediate`, outside the timers phase and after the burst of work that made the request.
At its expiry another `setImmediate` decides, after a poll has read the responses that arrived. Refusals still extend the timeout. It is also extended once
if the event loop was idle for less than half of it. Idle time was chosen over the timer's lateness, which misses a block that ends just before the expiry.

Slowed as in the first table, beside three other variants on two busy cores, the client had no failed send and no dropped connection in five runs.
The client from before the first fix, one of the three, dropped its connection in every run.

**Tests.** Four new cases of `endpoint-watchdog.test.ts` fail with the eight timers. They mock the timers and the idle time.

**Cost.** One immediate per request and per response chunk. An idle client leaves a paused leader in 1.1 s, as before. One that is always busy takes 2.4 s, against 1.5 s with eight timers.

**A further model tester** could not break d2ab7bae in about 15 minutes: 103,530 sends across 26 faults of the leader each executed once. A busy client left a paused leader in 2.7 to 3.3 s, against 1.8 to 2.4 s for e2c397d6.
A client that blocks for 600 ms at a time still got `unknown_fate` for 1 of 2 batches of 1.8 MB, as e2c397d6 did for both. By reading, the watchdog counts no uploaded bytes as progress. That has no test.

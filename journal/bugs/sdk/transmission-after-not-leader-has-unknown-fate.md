# A producer reported an unknown fate for a transaction that was only refused

**Found by** a model reviewer (changed tests). `TestUnansweredTransactionBehindARefusedOneStopsItsChannel` failed 23 of 1,500 runs at e2c397d6.

**Cause.** A refusal with `not_leader` rewinds the window and wakes the transmitter. If the session awaited no other answer, it was closed, but its transmitter was stopped only after the mutex was released.
In between it could send the refused transaction again, and nobody read that answer. If the producer then stalled, it reported an unknown fate instead of no effect. That is safe, but it stops an ordered channel until its recovery.

**A wrong guess.** The test's first failure was blamed on a heartbeat, and its ledger stopped sending them. With heartbeats it failed 1 of 200 runs, and with heartbeats that never coincide with a transmission 21 of 1,500. So they made no difference.

**Fix.** `keepFormerSession` stops the transmitter under the mutex, whether or not it keeps the session. It costs nothing.

**Tests.** That test has its heartbeats again, and passed 2,000 of 2,000 runs. `TestSessionOfAFormerLeaderWithoutAwaitedAnswersTransmitsNoMore` checks the stop without a race.

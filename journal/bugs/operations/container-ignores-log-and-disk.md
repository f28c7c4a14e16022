# A blocked log output stopped a ledger, and `/readyz` ignored a stalled disk

**Found by** a model tester (containers). With `--log-stdout` on a full pipe, every replica blocked in its next log line, which an election writes. A closed pipe killed it. A follower whose syncs had blocked for 20 s was ready, so a rolling update stopped the ledger.

**Fix.** Standard output gets its lines through a queue of 4,096, which drops and counts the rest, and SIGPIPE is ignored. A log file is still written at once: its last lines must survive a crash, and a replica whose disk blocks should lose its leadership anyway.
`/readyz` fails once the replica's disk or state is 5 s behind.

**Tests.** `TestLedgerServesWhileItsLogOutputIsBlockedOrClosed` failed without the fix, and `TestBlockedLogOutputDropsAndCountsLines` is of the new queue. Both scripts of the tester pass. The case "stalled disk" of `TestProbesFollowTheAgeOfTheLastEvent` is of the new condition.

**Cost.** A crash can lose the last lines on standard output. All replicas of a ledger that is 5 s behind are not ready, which a platform takes as a reason to restart none.

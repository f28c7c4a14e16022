# Concurrent rolling restarts stopped several replicas at once

**Found by** a model tester (operator tools), as a lead from reading d6840f4.

**Symptom.** Each of four commands saw a complete ledger, and stopped one of its replicas.

**Cause.** They shared no lock.

**Fix.** A rolling restart locks the directory's `run/`, and a second one waits.

Different hosts share no file. There a command locks `processes/NAME`, which the process reports in [its status](../../decisions/status-protocol.md), and only then asks the other members. Of two commands at least one
sees the other, releases its lock and retries after a random time. The lock ends with its command. [A lease at the peers](rolling-restart-lock-lost-while-member-is-down.md) covers the time for which the process is down.

**Limit.** Processes of ea271bc report nothing, so that upgrade still goes one host after the other.

**Tests.** `TestConcurrentRollingRestartsRunInSequence`, `TestRollingRestartsOnDifferentHostsRunInSequence`.

**Cost.** One more handshake per agent and check.

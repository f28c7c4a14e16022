# A rolling restart with one member down left a ledger waiting for its witness

**Found by** a model tester (hangs), on 54749450. The test of the fix found the second cause.

**Symptom.** A group of four with one member and its only witness down, and a finality delay of 5 s. Restarts of one replica at a time, each after a served read, ended within 2 to 9 restarts in a wait for the witness.

**Causes.** Each restart takes away the quorum, so the next leader needs both other members to count as running.

1. A restarted member that won the election counted only after a block of its term was applied, one finality delay after it began to serve.
2. A restarted follower counts after a read that a serving leader confirms. A leader that did not serve yet dropped the request, and the follower repeated it only after 300 ms.

| Option | Result |
|---|---|
| `up` waits until the replica counts | Rejected by reading: systemd and containers do not use `up` |
| The leader confirms itself by a read | Rejected by reading: a client's read by lease can be answered first |
| A serving leader with a running majority counts at once (chosen) | Alone, the test fails at its third restart, by the second cause |
| The leader keeps each follower's last request until it serves (chosen) | With both, 15 of 15 restarts pass, and the tester's 30 of 30 |

**Why no rollback is missed.** A member counts as running if its process has run since a time at which the ledger had every block. The leader records itself only while it serves and `HasRunningMajority` holds: members that have kept running, one of every majority, have answered in its term.
That is the evidence on which it skips the witnesses, and on which it confirms the reads with which its followers record every member, the leader included. A leader that has waited for witnesses gains nothing until its followers have recorded themselves.
A leader that is suspended across a rollback is in the same state whether it recorded itself before or after, and `follower_restart.go` covers it.
A kept request is one that the network has delayed: it passes the same check when it is confirmed, and its context is random. What a leader commits, proves or applies is unchanged.

**Tests.** `TestRollingRestartWithAMemberDownNeedsNoWitness` fails without either change. 500 simulator seeds with a rollback pass.

**Cost.** One stored message per follower. A follower still counts one Raft round after the leader begins to serve.

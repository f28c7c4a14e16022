# After a reboot with clocks that were ahead, a message expired early

**Found by** a model tester (known bugs), on ea271bc. The manual admitted it.

**Symptom.** With clocks 2 hours ahead, a message with a timeout of one hour expired within a minute.

**Cause.** No member had measured the outage, so the ledger started from its clocks, although its neighbours knew the time.

**Fix.** After such an outage, the leader closes no block and no replica saves its time while that is over 1 s ahead of a witness's. Witnesses that rebooted too count once their own agree.
They only veto: a ledger never takes a neighbour's time. Until the check passes, the time follows the clocks backwards, so correcting them is enough.

**Three faults of the first fix.**

- The time followed the clocks only while a witness contradicted it. In the simulator's seed 696 at 0c6f8e1 the witnesses were silent, the clocks were corrected, and the operator then skipped
  the witnesses: block time gained 48 hours. It now follows them whenever it is unchecked, and that seed passes with this change.
- `ledger restore` lets other ledgers skip the restored one, and that also ended its veto. A rebooted ledger then served 2 hours ahead. The command now leaves the veto in force.
- A ledger could wait for ever for the time check of a ledger behind its witness (seed 10784). That witness had begun to serve, and so no longer reported its own witnesses. Its report now ends the dependency:
  `TestTimeCheckDoesNotWaitBehindAWitnessThatServes`.

**Tests.** `TestNoMessageExpiresEarlyAfterARebootWithClocksThatAreAhead`, `TestClocksThatAreCorrectedWhileTheWitnessIsSilentSetTheTime`, `TestRestoreKeepsTheClockCheckOfARebootedLedger`.

**Cost.** A rebooted ledger with right clocks needs `ledger skip-witness` if a neighbour's time is behind.

**Not fixed.** [A reboot without a witness that has the right time](../consensus/undetectable-faults.md).

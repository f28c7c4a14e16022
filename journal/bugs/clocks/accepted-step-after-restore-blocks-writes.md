# Accepting clocks that are ahead blocks new producers on a restored ledger (open)

**Found by** a model tester (clocks and restore), on e63541c. It is a regression of [restore-undoes-accepted-clock-step.md](restore-undoes-accepted-clock-step.md), whose double execution is worse.

**Symptom.** Soon after a restore, an operator accepts wrong clocks that are 10 minutes ahead. A client with a correct clock gets `rolled_back` for every new producer.

**Cause.** The step moves the restore's date past the client's time, and the SDKs date a write by the earlier of their time and the ledger's.
By the code, it ends when the step's size has elapsed since the restore.

**Rejected by argument; none was built.**

- Exempting reconciled clients: a reconciliation covers keys, not a lost first transaction that a running producer still retransmits. The step would make that one valid again.
- Ignoring the step if block time agreed with the clocks at the restore: they also agree if both were behind.
- Dating by the ledger's time alone: see the slow client clock in [remaining-weaknesses.md](../../reviews/remaining-weaknesses.md).

**Steps without an operator.** By the code, a suspended leader's catch-up is a `ClockStep` too, and moves the date. That is necessary if the leader closed the restore's block
with its stopped clock. The date never passes block time, which is correct after the catch-up, so later writes are saved. An earlier first transaction fails if it is dated
within the suspension's length after the restore.

**Test.** `accepted-step-after-restore-blocks-writes` in test/knownbugs is expected to fail.

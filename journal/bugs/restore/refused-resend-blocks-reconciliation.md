# A refused resend blocked a reconciliation

**Found by** a model tester (the SDKs). A regression of 27549fd.

**Symptom.** While a restored ledger refused one resend with `paused` or `backlog_full`, the client's reconciliation failed, so all its ordered channels stayed refused.

**Cause.** A reconciliation waits until each resend has ended with `rolled_back`. The ledger checks those two refusals first, so the resend never ended.

**Fix.** After such a failure, each SDK reads the ledger's overview. If that lists the client as unreconciled, the resends from before the read end at their next refusal,
as with `rolled_back`. The reconciliation still waits for that answer, so no transmission can follow it.

**Rejected by argument.** Ending the resends without that read: a repeated reconciliation, or one of a ledger without a restore, would drop valid messages.

**Tests.** `TestReconciliationEndsARefusedResendOnlyOfAnUnreconciledClient`, and a case in `clock.ts`.

**Cost.** One read and one more resend in that case. A repeated reconciliation still fails behind a refused resend.

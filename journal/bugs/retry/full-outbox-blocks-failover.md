# A dead hub's full outbox refuses sends that have another path

**Found by** a model tester, also on ea271bc.

**Symptom.** With `outbox_bytes` of 8 MB, one batch filled the outbox to a dead hub, and settled over the other hub. Every later send with another timeout failed with `backlog_full` until the hub returned.

**Cause.** A new group starts on the preferred path, and only a saved message that is overdue moves it. The full outbox lets it save none.

**Failed attempt.** 442ad61 counted the refusal as a failure of an empty group's path if the outbox's oldest batch was overdue, and selected a path whose outbox had capacity.
That turned refusals on a congested link [into expiries](full-outbox-bypass-selects-dead-hub.md), and is reverted.

**Still open.** `TestKnownIssueFullOutboxOfADeadHubRefusesSends` shows it. The client's share must fill in the 5 s before the failover, which in practice needs a lowered `outbox_bytes`.

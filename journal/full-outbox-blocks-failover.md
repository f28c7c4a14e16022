# A dead hub's full outbox refused sends that had another path

**Found by** a model tester, also on ea271bc.

**Symptom.** With `outbox_bytes` of 8 MB, one batch filled the outbox to a dead hub, and settled over the other hub. Every later send with another timeout failed with `backlog_full` until the hub returned.

**Cause.** A new group starts on the preferred path, and only a saved message that is overdue moved it. The full outbox let it save none.

**Fix.** Under rules version 3, the refusal counts as a failure of an empty group's path if the outbox's oldest batch is older than the round trip plus the allowance for congestion.
The group takes a path whose outbox has room. That may add as much delay as the batch has waited, and take half of the timeout.

**Tests.** `TestFullOutboxOfADeadHubRefusesNoSendThatHasAnotherPath` fails without the fix. `TestFullOutboxRefusesSendsUntilItIsOverdue` checks that a burst is still refused.

**Cost.** One path search per refused send of an empty group. Sends are still refused for the first 13 s or so.

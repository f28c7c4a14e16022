# Simulator seeds that fail

**Found by** the simulator. Of seeds 1 to 3,000 at commit eeb48b6, only 642 fails, with `false_stop`. A batch that stolen keys forged stops an intact ledger after its restart,
although the keys are revoked. No check was relaxed for it. It was [fixed later](../bugs/restore/lost-batch-after-service.md#only-the-validators-stop-a-ledger-after-its-restart), when it failed seed 90.

## A resolved expiry

Of seeds 1 to 200 with [the wider bounds of monotonic clocks](../bugs/clocks/slow-oscillator-of-a-leader-makes-followers-early.md), 145 fails with `verdict_mismatch`. It passes on the schedule without them.
A ledger decides a message as `expired` just after its forced retirement, and the operator resolves it as `cancelled`, as `resolve --as failed` does. `resolve` allows that, but the audit requires equal verdicts.
So the report is false, and no clock is involved. It was [fixed in the audit](../bugs/operations/audit-rejects-resolution-as-failed.md).

## Earlier failures

At commit 50b57db seven of those seeds failed, and 16 more of 3,001 to 8,000. Later changes have shifted their schedules.

| Seeds | Cause | Resolution |
|---|---|---|
| 36, 1664, 2296, 6720 | The checker judged by a block's time whether the ledger had served it. A restore rightly dropped blocks that no serving leader had committed | It records what the ledger has served. These four passed with only that change |
| 1664 | The checker dereferenced nil for the settlement of a message whose save it had not recorded | That fails a check now |
| 2360 | The only evidence of a rollback had revoked keys | That evidence counts |
| 4158 | A follower set an intact disk aside, and never recovered | Both are fixed |
| 1494, 2210, 2802 and 12 others | A restarted ledger waited because of a forged claim or batch | The wait stays (`TestKnownIssueForgedClaimMakesARestartWait`). The simulated operator follows the printed remedy |
| 7025, 7722 | Rebooted ledgers waited for a witness whose time was behind | The simulated operator follows the printed remedy |

[changed-tests-rules-3.md](changed-tests-rules-3.md) has the review of these changes, and the exemptions that they amount to.

## A skip with wrong clocks

Seed 544 of 03c9deb3 failed `applied_before_final` and `block_time`. The simulated operator skipped both witnesses of a rebooted ledger whose clocks were 4 s ahead, so the ledger started from those clocks, as the manual says.
Every printed remedy that skips a witness requires right clocks, and the operator's other skip checked that. The skip after a rollback now checks it too. No check was changed.

## A leader that outlived the rollback

Seed 13844 of 7c754050 failed `rollback`: "keeps the uncommitted block 594". A leader was cut off, and closed blocks for 0.4 s after the rollback of the others. It was then elected again, and the ledger stopped without serving.
The checker took its last block for one of a ledger in service, only because it was later than the rollback. The restore then dropped all those blocks, as required.

The checker's bounds now last while a survivor still leads in its earlier term. Such blocks must still be dropped by the restore, and must not be served. With only that change the seed passes, and counts `unproven_repeat_dropped`.

Seed 11760 of 7c754050 failed `slow_settlement` like seed 7944, with a full outbox and a full `early_bytes`. That is [open](../bugs/retry/channel-between-two-full-quotas.md).

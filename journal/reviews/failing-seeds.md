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

## A checkpoint that its witness refused

Seed 20824 of 6bfbaf52 failed `rollback` and `wrong_execution`: "a has decided the ID b/a/lending/3 again". All five replicas of `a` returned to volume snapshots and lost heights 552 to 574.
Its only witness had the checkpoint of height 558 in a final block, but had refused it with `inactive_profile`, because the revocation of its keys had arrived first. It retained height 548, and no batch or claim of a lost block.
So `a` served, as it may after a rollback that [no witness can show](../../docs/operate/restore.md#the-witnesses). A witness that retained such checkpoints would let a thief of revoked keys keep a restarted ledger waiting.

The checker counted every checkpoint in a block as evidence, whatever the response, although it counted only accepted deliveries. It now omits those that were refused for inactive keys.
One that was accepted before its revocation still counts, and so does one that was refused for any other reason. With only that change the seed passes, and counts `decided_again_without_evidence`.
Test: `TestCheckpointOfInactiveKeysIsNotWitnessed`.

## Successors of a message that was decided again

Seed 16216 of f06f7ae4 failed `executed_after_failure` and `executed_out_of_order` for b/d/inbox/147. A lost block of `d` had cancelled its predecessor, 146. The operator then skipped both silent witnesses although `d` had old disks.
`d` executed 146, 147 and five more messages of that channel in their order, in one block. The second decision of 146 is the documented effect of such a skip, and its source still reports it as cancelled.

The audit keeps only the first decision of an ID, so it missed that execution and blamed 147, which has no event in a lost block. The handlers' record had no violation.
An exemption for the successors would have left their order unchecked by the audit. Instead it now gets the execution in place of the lost failure, if the checker has allowed that repeat and its block is not lost too.
With only that change the seed passes. Test: `TestOnlyAnAllowedExecutionSupersedesALostFailure`.

Neither failure is a bug of the product or new: both parts of the checker were the same at 4201d2d8. The first 300 seeds with a rollback have the same coverage with and without the two changes, every count of an exemption included.

## 10,000 seeds with a rollback

Seeds 4 to 40,000 in steps of 4 ran in groups of 800, each on the newest commit, from 6248aa26 to 011fcf5b. So no one commit had them all, and 12 failed.

| Seeds | Result |
|---|---|
| 13844, 16216, 20824 | Mistakes of the checker, described above |
| 32788 | [Fixed](../bugs/retry/relapse-wait-repeats-on-each-dead-path.md) |
| 17880 | [Open](../bugs/restore/honest-proposer-stays-removed.md) |
| 7944, 11760, 32996 | [Open](../bugs/retry/channel-between-two-full-quotas.md) |
| 35664, 36536, 38528, 38744 | [Open](../bugs/retry/channel-between-two-full-quotas.md): the same bug, see below |

The last four were replayed at 011fcf5b and at e2c397d6. At the first, each fails `slow_settlement` in the deadline phase with `full_application`. In each, a hub's outbox of 4 KiB refuses the resends of ordered channels,
and the destination drops those that pass, because the sender's 1,536 `early_bytes` are full. No check of safety fails.

| Seed | Unsettled at 011fcf5b | Refusals by an outbox | Drops by the destination | All `backlog_full` at e2c397d6 |
|---|---|---|---|---|
| 35664 | 50 after 247 s | 1,631 | 404 | 407 |
| 36536 | 65 after 423 s | 1,616 | 543 | 58 |
| 38528 | 5 after 223 s, and a `needless_expiry` | 886 | 1,012 | 32 |
| 38744 | 37 after 261 s | 1,196 | 196 | 90 |

All four pass at e2c397d6. That is no fix: changes of the resends have shifted their schedules, and `TestKnownIssueChannelExpiresBetweenTwoFullQuotas` still shows the bug.

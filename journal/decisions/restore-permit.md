# A restore releases copies once

**Problem.** A ledger on [copied disks](copied-disks.md) serves after a restore. If the operator puts the copies back a second time, every file of the replicas equals that of the first start,
and the ledger reuses the IDs of the new incarnation. Something outside the replicas' files must say whether the restore has served.

| Option | Verdict |
|---|---|
| One file in `run/` with the highest applied incarnation | `rsync -a` of an older network directory overwrote it and kept the newer revision |
| One such file per incarnation | A host that had lost `run/` reused the restore and its IDs. Missing data was the unsafe side |
| Compare the copy's birth time with the revision's time | It depends on two hosts' clocks, and refuses a backup that is copied in after `ledger restore` |
| Serve only once a witness has stored that the incarnation has begun | No new step. It fails when every ledger returns to its backup, which is the usual drill |
| A permit per replica, and `up --restored` on other hosts (dcd2603, reverted) | See below |
| **One permit per restore, in the directory of `ledger restore`** | Chosen |

## What the review of dcd2603 found

Its open points had one cause: there were as many permits as replicas, and the flag could create more.

- A follower that was killed before the first block kept its permit, and one permit on a later leader was enough.
- `up --restored` in a script, or from the shell's history, released the copies again. Only a warning prevented that.
- The poll and the leader each checked the permit, and only the poll had an effective test.
- A replica without a permit joined in an unverified term, which beats the verified one. So the flag on only some hosts stopped the ledger, and only `--force-recovery` or another restore continued.
- `hopgate run` had no flag, and `chown` invalidated the permit.

## The design

A group with too few originals always joins in an unverified term, whether or not it knows of a restore. So one place releases it: a leader that has applied the restore consumes the permit,
and campaigns in the next history. If the leader runs elsewhere, `ledger finish-restore` consumes the permit and tells it. That needs no flag and no restart, so it is the same under systemd,
and repeating it is harmless. `health` names it when its directory has the permit. The procedure on one machine is unchanged.

**A third path,** which dcd2603 and the first version of this design both missed. A waiting group has cleared its copy marks, because its unverified term has that state.
When it then learned of a restore, it truncated its logs and stored the restore's first term, which is verified. Its disks counted as originals, and it served without a permit.
The rewritten test of the witness path showed that. The truncation now marks such a disk as a copy again.

The permit is consumed before the campaign. A crash between the two loses it, which costs another restore. The other order could release copies twice.

A restore of a ledger with enough originals, or with a forced recovery, needs no permit, and its leader discards it. A leader on another host cannot, so `ledger finish-restore` discards it too.

## An unused permit

An operator who omitted that step kept the permit, and nothing showed it: the ledger served, and `health --strict` passed. After the next return to a backup, `health` called the ledger "restored on other hosts"
and advised `ledger finish-restore`. On real processes, that remedy gave one ID to two messages.

| Option | Verdict |
|---|---|
| Require the permit on originals too | Sound, but not built. A group with enough originals sets the data of an unverified term aside, so it needs a second waiting state, and a ledger that runs through its restore would stop |
| Refuse the permit if the copies have served in its incarnation | Not built. It misses a backup from before the restore, and the terms that show it may be compacted |
| A finding for an unused permit | It leaves the wrong remedy in place |
| `health` discards the permit of a ledger that serves, and a permit expires after 24 hours | Chosen at first. The procedure ends with `health`, and the expiry covers an operator who skips that too |

That still reused IDs if both steps were skipped, a second rollback came within the day, and `finish-restore` took the place of its restore.

## No incarnation starts before its permit is spent

Take two runs. In the first, copies start and `finish-restore` releases them. In the second, originals start and serve, and then the same copies are put back. The operator's directory and the copies
are equal in both, so binding the permit to the waiting disks, as a [first start](first-start.md) does, cannot separate them. Either the first run takes a fresh incarnation, or the second must not happen.

| Option | Verdict |
|---|---|
| `finish-restore` signs another restore | Sound, not built. Each restore on several hosts would take two incarnations, and copies of every ledger have no sequencer |
| Originals that apply a restore move to an unverified term | Not built. The blocks between the revision's admission and that term already use the new IDs |
| Every restore truncates the logs and marks the disks as copies | Not built. That poll needs all members, so a ledger with one member down could no longer be restored |
| **The leader refuses to admit the revision until the permit is spent** | Chosen. Every way to a new incarnation passes that admission, and it is no rule of the state machine |

No second waiting state was needed. A restarted leader already waits while it lacks a revision that it knows of, and a serving one continues in its old incarnation.

"Spent" is a fact that stays true, so it is a file that may be copied, and the operator may repeat it to any leader. A leader's failure therefore costs no restore. Only the release of copies works once, and it ends with the leadership:
a follower that kept it could have released later copies. `ledger restore` spends the permit itself for a ledger that answers, so a running ledger needs no further step.
The expiry and the side effect of `health` are gone. `TestUnusedPermitReusesNoID` gave one ID to two messages without the check.

**A wrong guess:** that the check made the leader's discarding of the permit unnecessary. A leader on copies that runs from the permit's directory admits the revision before it spends the permit.
A forced recovery before that block was applied then served with a valid permit (`TestForcedRecoveryDuringARestoreSpendsItsPermit`). Every replica in a verified term now spends the permit of what it has applied.

That needed a replica that runs from the permit's directory. The [review](../reviews/permit-review.md) replaced it: a leader on copies spends the permit before it admits the revision, and campaigns at once.

## What remains

A volume snapshot of the directory between `ledger restore` and the start keeps the permit, as it keeps every other identity.

## A permit let a leader keep unproven blocks

Seeds 212, 356 and 548 of 600 failed with "keeps the uncommitted block, which repeats a lost block"; the 200 seeds of each change had passed. In seed 212 the leader consumed the permit while it admitted
the revision, and campaigned for the new incarnation's term in the same event. That cancelled the truncation that the same admission had scheduled, so the restore kept blocks that contradict the lost ones.

A leader now drops its unproven blocks before it touches the permit, and never enters that term while it has any. All 600 seeds pass, and 212 is a regression seed.
`TestReleaseOfCopiesDropsAnUncommittedBlock` reuses an ID without that change.

A second reader ran the suspected case: a leader that gets the permit while it has such blocks loses it in the truncation. `finish-restore` was not affected, because it offers the permit to each later leader.
`ledger restore` of a stopped ledger announced it only once, so that the next leader waited for a permit that was spent. It now offers it until the incarnation has started.

## A spent permit is bound to processes

"Spent stays true, and may be repeated to any leader" was wrong. The permit of a superseded restore can turn copies into originals, which then took a spent permit's revision for the second time.
The `.applied` record ended that only if the directory saw the revision applied. Three holders could replay a spent permit:

| Holder | Now | Test |
|---|---|---|
| A repeated `finish-restore` | It offers the permit only while a majority of the processes runs that answered while the permit was valid. A rollback restarts a majority, so that group has lost nothing since | `TestInterruptedRestoreAndASupersededPermitReuseNoID` |
| A replica that was told, and kept running through the rollback | Its knowledge ends with the history of its term. The poll of a restarted majority includes it, so a release starts a later history | `TestSpentPermitEndsWithItsHistory` |
| A replica that runs from the directory | It uses a spent permit only if every member is resident, so that `.applied` precedes any service, and if it started before the spending, so that the directory is no copy from before `.applied` | `TestReplicasIgnoreAPermitThatWasSpentBeforeTheirStart`, `TestSpentPermitCountsOnlyIfEveryMemberIsResident` |

The first row also lets a `finish-restore` that was killed after the spending release copies when it is repeated, which used to cost a restore.
The price: a restart of most replicas between the spending and the revision's commit costs a restore, on original disks too.

| Option that lost | Why |
|---|---|
| Refuse every repeated `finish-restore` | Each interruption costs a restore, and the other two holders remain |
| Bind the permit to one leader's term | An election before the commit costs a restore |
| Bind it to the replicas' sessions | The truncation of unproven blocks starts new ones |
| Bind it to the incarnation that the ledger had applied | Released copies pass through the same incarnation |

A replica of 635ed7f reports no token, so its process ID identifies it. `registry resume` at first still repeated the announcement to a sequencer whose restore no ledger had committed, on the guess that a replay
falls under the README's limit. A [later review](../reviews/restores-and-topology-apply.md) reused an ID that way, so it now has the same binding.

## A permit under the earlier rules proves nothing

Replicas of 635ed7f apply a restore without spending its permit. If no command saw that, the permit released a later rollback to the same backup, and IDs were reused.
A [review](../reviews/permits-and-changed-tests.md) showed that no file or witness separates that run from a first start, and left it open. Both runs can be served, though: by an incarnation that neither can have started.

Only a revision with rules version 3 or lower can reach 635ed7f. For such a restore, no replica and no command uses the valid permit.

| Restore under the earlier rules | Now |
|---|---|
| Of every ledger | It activates rules version 4 first, so 635ed7f refuses to start. It used to warn |
| Of a ledger whose replicas run | The permit is spent from the start and bound to those processes, whether or not the ledger answers |
| Of a stopped ledger | `finish-restore` and `restore --from` sign another restore once a majority runs, which is the second row |

So that incarnation starts only on processes that ran when its number was allocated. The rule reads the revisions, and so also covers the permits that 54749450 has left.

**Tokens for every restore** were the alternative: each process draws one, the revision lists them, and the permits go. That needs the replicas before the signature, a new field that 635ed7f and 54749450 refuse,
and a way to reach them without a sequencer. The fix above needs no further state of a permit, so tokens were not built.

**Cost.** Such a restore skips an incarnation, needs the sequencer once more, and needs `finish-restore` on one machine too.

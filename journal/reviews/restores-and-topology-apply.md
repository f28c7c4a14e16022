# Review of restores and `topology apply`, and the reproduction scripts

A model that wrote none of this code operated 3ab3c9a7 as separate processes, in one directory and in host directories on 127.0.0.x. It then wrote the fixes below, which a [second reading](permits-and-changed-tests.md) covers.

## Bugs

Each was shown on real processes, and each test failed without its fix.

| Case | Cause | Fix | Test |
|---|---|---|---|
| **A reused ID.** This release restores a ledger whose replicas run 635ed7f. They serve, and `finish-restore` times out. After the upgrade and another rollback, `finish-restore` releases the copies | Those replicas spend no permit, and the command did not recognize their leader | The permit ends when a leader of 635ed7f answers, or when any leader or resident replica has applied its incarnation | `TestRestoreOfEarlierReplicasLeavesNoPermit`, `TestValidPermitReleasesNoCopiesThatHaveItsIncarnation` |
| **A reused ID.** A restore of every ledger and its `registry resume` are both killed before they save the revision. The sequencer serves, and returns to volume snapshots without `--await-restore`. A witness stops it, and a repeated `registry resume` starts the incarnation again | The announcement of a spent permit was repeated to any process | Only the command that spends it tells every replica. A repeat reaches only the bound processes | `TestResumeRepeatsNoSpentPermitToARolledBackSequencer` |
| **An outage.** `topology apply --prune` replaces a link with a path through an added ledger, and is repeated before that ledger's first start. Messages expire | A listening replica counted as started | No link is removed while a ledger of a remaining link does not answer | `TestApplyRemovesNoLinkWhileTheOtherPathHasALedgerThatDoesNotAnswer` |
| `profile rotate --threshold` makes two links of a pair equal. `apply` refuses the export, and `--prune` removes one of them | One key named two links | One item keeps both | `TestLinksWithEqualDescriptionsAreOneItem` |
| `apply` refuses `block_interval_ms: 70` as a change from 0 | The default was not resolved | It is | `TestPlanOfEachEdit` |

**A wrong guess.** The second case first seemed to hold: one `registry resume` only made the leader drop its unproven blocks, and with them the announcement. The second one reused the ID.

**What remains**, by reading. If replicas of 635ed7f apply a restore of this release, and neither `finish-restore` nor an upgraded replica in its directory sees that, the permit stays valid.
It can then release a backup from before that restore. The manual now says to restore with the replicas' release. The second reading reproduced and narrowed it.

## What held

| Check | Runs |
|---|---|
| Random rounds of a rollback to copies or a backup file, with or without the hosts' revisions. `ledger restore`, its host step and `finish-restore` are killed at a random rename, a second rollback interrupts the procedure, and `registry resume` and `finish-restore` replace the restore. No ID was reused, nothing executed twice, and each round ended with a serving ledger | 23 seeds with 192 rounds: 5 in one directory, 18 on four hosts, and 7 of those with two copies of the operator's directory. 6 seeds ran with the second fix. In 12 on four hosts, the step that stops the relayers had no effect |
| A restore of the sequencer or of every ledger is killed before it saves its revision, followed by a rollback to copies or snapshots and one of three remedies | 10 of 12. In the other two, snapshots of every ledger served without `--await-restore`, which is the README's limit; one also showed the second bug |
| `test/promises` at 600 messages/s on five hosts, through `host drain`, `down --host`, `backup`, `host replace` and `ledger retire` | 2 of 2 `clean` |
| Then, under that load and a recorded one, the loss of every disk of a ledger and `ledger restore --from`, once of the sequencer. The restored inbox was a prefix of the old one that covered the backup, and no later entry returned. No ID was reused. Every lost message was within `ledger losses`, and those of other sources were in `messages --unknown` | 2 of 2: 18,660 confirmed sends, of which 930 never executed, and 2,940 lost executions |
| `apply --prune` of 12 changes under load, killed after each successive rename | 51 kills in one directory and 43 on five hosts. Both converged in 7 revisions, and all 8,150 messages executed once |
| The same file without kills on a network of 635ed7f; 10 ledgers, 65 links and 100 clients at once, and their pruning | 1 each |
| The export plans nothing after `ledger retire`, `profile rotate --threshold`, `link remove`, `client revoke` and `client role`. A dry run changes no file outside the data and the logs | 1 each |
| 19 ways to save the file, such as CRLF and a byte-order mark | 17 gave the same plan. An empty file and a Markdown fence are refused |

A restore that is killed between its commit and its permit needs another restore, as the manual says. A policy that allows only an added link takes effect before that link opens; the manual now says so.

## The reproduction scripts

Of the 112 scripts of earlier reviews, 91 pass unchanged. Each of the other 21 passes with a changed set-up. Their differences from the originals were read: none changes a verdict's condition.

| Scripts | Adaptation | Test in the project |
|---|---|---|
| `bundle-copy-erases-data`, `bundle-hint-erases-every-ledger` | `ledger first-start`. Bundles have no data, so their trigger copies none | `TestBundleThatIsInstalledAgainStartsNoLedger` |
| `forced-recovery-skips-intact-disk`, `operator-directory-starts-empty-network`, `revoking-sequencer-leader-blocks-registry`, `old-client-bundle-cannot-send`, `added-ledger-relayers-share-a-host`, `additions-ignore-placement`, `bundle-installs-revoked-certificates`, `health-blames-network-for-revoked-certificate`, `link-activated-before-its-signers`, `missing-key-is-invisible`, `new-ledger-placed-on-lost-host`, `old-host-probes-with-revoked-certificate`, `rotate-authority-ignores-running-hosts` | `ledger first-start`. The trigger is unchanged | |
| `lost-host-blocks-rolling-restart` | The same, and its clean-up omits `--host` | |
| `served-before-restore-revision` | `first-start` and `finish-restore` | `TestWaitingCopiesNeedThePermitOfTheirRestore` |
| `replace-keeps-old-disk` | Those, and `ledger reconcile --keys` | `TestReplicaThatMovesBackAfterARestoreDoesNotUseItsLostBlocks` |
| `old-disk-after-restore` | `ledger reconcile --keys` | `TestDiskWithLostBlocksThatReturnsAfterARestoreChangesNothing` |
| `kj3-verdict-of-another-message` | It deletes `ORIGIN`, because file copies do not serve | `TestSendDoesNotGetTheVerdictOfALaterMessageWithItsID` |
| `last-copy-erased` | 500 further messages come first, so that the damaged ones are in the queue files and not only in the log. All three replicas met their damage | `TestDamageToEveryDiskErasesNoLastCopyAndReusesNoID` |

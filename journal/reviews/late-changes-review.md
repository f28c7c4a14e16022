# Review of changed checks and late fixes

## Three simulator exemptions

Each hid a fault of the product. Each test below fails without its fix.

| Exemption | Fault | Fix | Test |
|---|---|---|---|
| A restart may shorten open windows | Only if every machine reboots: the wall clocks alone then measure the outage, and windows and finality counted it | The first block has that time as its `ClockStep`, and pending blocks wait one finality delay. At worst an open window starts again, at an upgrade too | `TestOnlyAMeasuredOutageCountsForWindows` |
| A restored source's digests may be pruned | The 10¹³ skipped sequences counted as settled, which released digests just before the operator reconciles | The release waits for 16,384 sequences of the new incarnation | `TestRestoreOfTheSourceReleasesNoDigest` |
| Only a witness's newest checkpoint is evidence | Revoking the newest epoch left no evidence, although an earlier epoch was valid | A witness keeps the last checkpoints of four earlier epochs | `TestWitnessKeepsTheLastCheckpointOfAnEarlierEpoch` |

The checks of windows, proofs and rollbacks are strict again. Half of the seeds now have the saved time, and no exemption at a restart.
With the fixes, seeds 1 to 1,000 passed (before that of finality), and 1,001 to 2,000 (after it). The five original seeds were not replayed.

A temporary plan with two ledgers, windows of 4 or 10 s, and only clock steps, crashes and power losses gave these counts of failing seeds:

| Product | 1,000 seeds with a saved time | 1,000 with reboots: short window | Early finality | `block_time` |
|---|---|---|---|---|
| Before | 0 | 13 | 9 | 10 |
| Windows fixed | 0 | 0 | 9 | 10 |
| Finality fixed too | 0 | 0 | 0 | 6 |

The last column remains: after a reboot of every machine, block time is what the clocks say, so a message can expire early.
The other exemptions concern lost blocks or the documented limits of detection, and stand.

## Skipped signature checks

By reading, `SkipInactivePackets` lets nothing unverified pass. A hop belongs to one delivery, the last hop is always verified, and `CheckChain` refuses
a skipped hop. The result depends only on the block and the registry, so replicas agree, and rules version 1 skip nothing. Only a refusal's code can differ:
a forged hop before a revoked one no longer gives `invalid_signature`.

## Replaced tests

| Test | Verdict |
|---|---|
| `TestOrderedChannelsAcrossRestore` | Stricter |
| `TestReleaseOfALostLoanLeavesANewPosition` | As strict. It fails if loan numbers are reused |
| `TestRestoreClosesAClientsActiveChannelUntilItIsDeleted` | It would have passed if a reconciliation reopened the channel. It now reconciles first |
| `TestForgedWaitingMessagesDoNotOutliveRevocation` | As strict. Neither order fails without the recheck of stored packets; three other tests do |
| `TestForgery` | Stricter. `TestRolesLimitClients` covers the writer that it no longer uses |
| The budget fuzzer | Stricter. It keeps its 40 rounds, and still fails if it reaches no limit |

`TestRolledBackLedgerStopsUntilItIsRestored` failed in 1 of 8 runs: it took sequence 70 for lost, and the ledger had kept 74. By reading, the response to a
retransmission arrived after the backup. The test now waits for one execution before it selects the lost message.

## The last commits

Nothing in them changes rules version 1, by reading and by the recorded replay. Revoking an unreachable sequencer's validators took three attempts,
because each refusal named one flag; the first now names both. `health` and the refusal log now name a restore as such.

Left: revoking validators also revokes their links' watchers. On several hosts, a shared watcher then challenges nothing on its other links until it has its new key.

# Four commands named a wrong cause or remedy

**Found by** a model tester (operator's tools), on real processes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `proof` of a resolved message said "no outcome yet", and advised `status --wait` | The destination's error was returned before the source's was read | The Go client returns the source's `outcome_unknown`. After a retirement, the destination's error advises no wait | `TestProofOfAResolvedMessageAdvisesNoWait` |
| With all disks of a ledger empty, `health` said that `up` recovers them from the other replicas | The remedy looked at one process | It counts the ledger's empty disks | `TestRecoveryIsPromisedOnlyWhileMostDisksHaveData` |
| Concurrent rolling restarts of a ledger that awaited its restore named each other | Each saw the others' announcements while those probed the same unready members | After the timeout, a restart that is only announced is named only if the members are ready | `TestRollingRestartNamesStoppedMembersInsteadOfAnAnnouncedRestart` |
| `ledger add` said that no process answers on a replaced host | Every former host counted as silent | It names only hosts with processes or an entry in the hosts file | `TestAddedLedgerDoesNotReportAReplacedHostAsSilent` |

**Cost.** A rolling restart that times out probes its members once more.

With a digest, and in the TypeScript SDK, the proof of a resolved message needed [another fix](../sdk/proof-of-resolved-message-is-unknown-message.md).

# The false reports of 54749450

Each known false report of `health`, `status`, `ps`, `bench`, `metrics` and the operator's commands was looked up in the code and the tests.
*Open* ones have a row in the README, and their tests' names follow `TestKnownIssue`.

| Symptom | Verdict | Test or evidence |
|---|---|---|
| `health` advises repairing the network of processes that lack CPU | Still occurred, also as `unreachable` and `disk_stalled`. [Fixed](../bugs/health/starved-process-gets-repair-advice.md) | `TestStarvedProcessGetsNoAdviceToRepairItsNetworkOrDisk`, `TestNetworkFaultIsReportedOnlyIfASecondProbeConfirmsIt` |
| `health` advises a revocation for load | [Fixed](../bugs/health/racing-relayers-named-as-a-replay.md) for racing relayers. Under starvation only a quoted error said "may be revoked", which is reworded | `TestDiagnose`: a relayer that loses the race for every batch |
| `health` calls its client revoked if a process stops, or has too many probes | [Fixed](../bugs/health/remedies-for-stopping-and-contained-processes.md) | `TestConnectionThatEndsWithoutAReportIsARefusalOnlyOfARefusedClient` |
| "0 ms late" of a queue for which sends are refused | Fixed | `TestLimitedQueueWithoutADelayIsNotCalledLate` |
| `health` takes over 25 s at the peak after a restart | Open, and not run again | None: it needs the full size. The README has its load |
| In a container, `metrics processes` calls its siblings stopped | Fixed | `TestProcessMetricsOfAVolumeOmitOtherContainers` |
| `status` has "expected by" for a withheld message | Fixed | `TestUnsentFirstAttemptHasNoExpectedTime` |
| The SDK of 635ed7f traces another message's batch for it | Fixed: the API omits the height | The same. It does not run that SDK |
| A retried, once withheld message loses its cause for 2 s | Fixed | `TestMessageThatIsOrWasWithheldNamesTheStoppedLinkAndClaimsNoDelivery` |
| `test/promises` reports `outcome_mismatch` and `gap_skipped` across a restore | [Fixed](../bugs/restore/checkers-across-a-restore.md) | `TestRestoreExplainsOnlyWhatItsLedgerNames` |
| `bench` reports `settled_twice` for a source that is restored while it runs | Open. The audit keeps no time of a settlement, so a fix would also excuse a real repeat | `AuditAcrossARestoreReportsSettledTwice` |
| `negative_overhead` ignores `--clock-tolerance` | Fixed | `TestNegativeOverheadAllowsTheClockTolerance` |
| `health` does not name an old disk after the leader's restart | Open | `OldDiskIsNotNamedAfterTheLeadersRestart` |
| It does not name a disk on which the data and the log file stall | Still occurred. [Fixed](../bugs/health/stalled-log-file-hides-the-disk.md) | `TestStalledLogFileDelaysOneLineAndLosesNone` |
| It does not name an expired certificate of `operator-tool` | Fixed | `TestCertificateOfTheOperatorToolIsChecked` |
| It does not name a replica of ea271bc that blocks a recovery | [Refuted](../bugs/health/remedies-for-another-cause.md): that release cannot run beside this one | None |
| A leader change loses 1 s of refusal counts | Open | `HandoverDropsRefusalCounts` |
| The explorer does not say that some codes are sampled | Fixed. The text had no test | `TestBrowser`: empty lists and unknown names say so |
| `ledger restore --dry-run` calls waiting ledgers unreachable | Fixed | `TestDryRunAcceptsALedgerThatWaitsForTheRestoredOne` |
| `ps` does not warn if no ledger answers | Fixed | `TestRegistryListSaysThatNoLedgerHasAnswered` |
| A short `retire --drain-timeout` fails after the cancellation | Fixed | `TestShortDrainTimeoutStillWaitsForTheCancellations` |
| `messages --failed --sender` lists other callers' messages | Fixed. It warns of those whose caller the outcome log lacks | `TestFailedListOfASenderHasNoOtherCallers` |
| An archive that lost its last segments looks merely behind | Refuted while it has its file `synced` | `TestLostLastSegmentIsADefect` |
| A complete archive is `unverified` after a restore | Open below rules version 4 | `CompleteArchiveIsUnverifiedAfterARestore` |
| An index of ea271bc hides a repaired record | Open. A lookup without a match would have to read every index whole | `IndexOfAnEarlierReleaseHidesARepairedRecord` |
| An audit found 85,743 answers before finality | The machines' clocks. In [a later run](../measurements/small-machines-slow-one.md) with these reports they were measured meanwhile, at up to 121 ms from the generator's, with a tolerance of 100 ms. Once they were set, the audits were clean | None. The original run cannot be checked any more |
| An audit found one execution 0.4 ms before its floor | [Probably](../measurements/where-the-time-goes.md#small-machines) a drift of up to 27 ms per window, which the rule now tolerates. Not shown for that run | `TestNegativeOverheadAllowsTheClockTolerance` |

# Review of the changed tests of clocks, lists and statuses

A model that wrote none of these changes read each against its predecessor at 635ed7f.

| Test | Change | Verdict |
|---|---|---|
| `TestSlewOfMostClocksIsReportedAsAStep` | Was a known issue. It runs the slew through `monotonic.Clock` | Stricter: the same 370 ms, and the rest must be reported. No test shows that the runtime uses that clock |
| `TestSourceThatIsBehindRefusesSendsUntilItsClocksAreAccepted` | Was a known issue | Stricter. It waited 1 s after a leader change, which hid a gap; it now repeats the send throughout |
| `loseAcceptedStep` | Hides the witness's time from the leader | As strict: the same assertions, and the set-up is that of a witness that is down |
| `TestRecoveringReplicaShowsClientsOnlyThatItRecovers` | One more series | As strict: still an exact comparison |
| `TestSlowPredecessorDelaysNoChannelOfTheOverflowGroup` | The audit's executed count replaces the verdicts of the blocked messages | As strict: the count is that of all sends. It also loses a message |
| `TestGapDelaysNoChannelOfTheOverflowGroup` | A second case, and a lost message | Stricter |
| `CountHeldShares` | Counts the keys directly | The same check |
| `TestAdmissionEnforcesRolesOnEveryPath` | A monitor may call `ListChannels` | Right: the overview already showed it those channels |
| `TestOutcomeIsUnknownToAnotherClientWhileTheDestinationIsDown` | Was a known issue | It accepts one of the two earlier answers |
| browser.mjs | "Received by" for "Accepted by" | As strict. The absence check covers both words |

The reviewer changed two tests, which need another reader:

- `TestSourceThatIsBehindRefusesSendsUntilItsClocksAreAccepted` expects the inbound message to execute after `accept-clock`, no longer before it.
- `TestRebootWaitsOnlyForATimeServiceThatRanBefore` failed once when its ledgers restarted about 200 ms after they had stopped. Up to 250 ms since the last block need no
  measurement, so the outage now lasts 1 s. The wait of `up` is 12 s instead of 8 s, and it must print the remedy before it ends.

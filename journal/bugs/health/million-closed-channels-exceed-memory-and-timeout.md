# A million closed channels exhausted the explorer's memory, and timed out `health --json`

**Found by** a model tester (clients), as what remained of [an earlier bug](closed-channels-delay-every-diagnosis.md).

**Symptom.** With 1.7 million closed channels, the explorer's page of channels took 5.9 GB in its first refresh. From the code, the tester also expected `health --json` to exit 1 on a healthy network with a million of them and a round trip of 30 ms.

**Cause.** That page kept a finding for every channel, and a second copy during each refresh. All pages of a ledger's list shared one timeout of 30 s.

| Option for the explorer | Result |
|---|---|
| Read all pages for each filter, and keep only the rows shown | Argued. It omits nothing, but every search reads the whole list again, and needs its own cache |
| Read 100,000, divided among the ledgers, and say so | Built in 84d3b41c, and undone. The explorer is promised to cover all closed channels, and a weaker promise is no fix |

**Fix.** The page warns of every incomplete list under any filter, because a filter hid the row that said so.
The timeout starts again after every 10,000 closed channels, so a routine diagnosis has the same bound as before.

**Result.** On real processes with a million closed channels, one run each. In place of a longer round trip, `health` was paused for 90% of its first 40 s.

| | Before | 84d3b41c |
|---|---|---|
| The explorer's first refresh | 27 s, 2,228 MB | 4 s, 338 MB |
| The explorer after 130 s | Not measured | 411 MB |
| `health --json` | Exit 1 with 362,000 channels | Exit 0 with all, after 59 s |

**Open.** The memory of that page, `health --all` and `--json` grows with the list. The tester measured 1.6 GB for `health` at a million. `TestKnownIssueListOfAllClosedChannelsIsHeldInMemory` shows that.

**Tests.** `TestListOfChannelsWarnsOfOmissionsUnderAnyFilter` and `TestChannelListTimesOutOnlyWithoutProgress`.

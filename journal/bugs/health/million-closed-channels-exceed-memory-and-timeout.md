# A million closed channels exhausted the explorer's memory, and timed out `health --json`

**Found by** a model tester (clients), as what remained of [an earlier bug](closed-channels-delay-every-diagnosis.md).

**Symptom.** With 1.7 million closed channels, the explorer's page of channels took 5.9 GB in its first refresh. From the code, the tester also expected `health --json` to exit 1 on a healthy network with a million of them and a round trip of 30 ms.

**Cause.** That page kept a finding for every channel, and a second copy during each refresh. All pages of a ledger's list shared one timeout of 30 s.

| Option for the explorer | Result |
|---|---|
| Read all pages for each filter, and keep only the rows shown | Argued. It omits nothing, but every search reads the whole list again, and needs its own cache |
| **Read 100,000, and say so** | Chosen |

**Fix.** The page divides 100,000 closed channels among the ledgers that have over 10,000, and gives each at least 10,000. It warns of every incomplete list under any filter, because a filter hid the row that said so.
The timeout starts again after every 10,000 closed channels, so a routine diagnosis has the same bound as before.

**Result.** On real processes with a million closed channels, one run each. In place of a longer round trip, `health` was paused for 90% of its first 40 s.

| | Before | After |
|---|---|---|
| The explorer's first refresh | 27 s, 2,228 MB | 4 s, 338 MB |
| The explorer after 130 s | Not measured | 411 MB |
| `health --json` | Exit 1 with 362,000 channels | Exit 0 with all, after 59 s |

**Cost.** The explorer no longer lists or searches the channels beyond its limit. `health --all` and `--json` do, and their memory still grows with the list: the tester measured 1.6 GB at a million.

**Tests.** `TestListOfChannelsWarnsOfOmissionsUnderAnyFilter`, `TestLedgersShareTheLimitOfClosedChannels` and `TestChannelListTimesOutOnlyWithoutProgress`.

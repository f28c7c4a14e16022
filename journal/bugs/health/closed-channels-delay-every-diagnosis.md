# A million closed channels delayed every diagnosis

**Found by** a model tester (protocols and bounds), on real processes. One client may have 1,048,576 closed channels on a source.

**Symptom.** `health` took 26 to 41 s and 2.3 GB, to print ten of those rows. The explorer took 4 GB, named a stopped ledger after 43 s, and then dropped it for 19 of 32 s, because each diagnosis outlasted its result's lifetime.

**Cause.** [Every observation read all pages](../../decisions/complete-lists.md), and made a finding of each channel.

| Option | Result |
|---|---|
| A count in the overview | Argued. It needs a scan, or a counter that old data lacks |
| Only the first page | Argued. A few thousand closed channels are plausible after an outage, and cost 0.1 s |
| **Read 10,000 per ledger, and all of them when a list is asked for** | Chosen |

**Fix.** A routine diagnosis stops at 10,000 closed channels per ledger, and has a row that says so. `health --all`, `health --json` and the explorer's page of channels still list every one. That page has its own read, once a minute.
All stalled channels are always read.

**Result.** With the tester's million, `health` takes 2.2 s and 70 MB, and the explorer names the stopped ledger after 4 s, with 112 MB (one run). The complete lists cost as much as before.

**Test.** `TestOnlyAListOfChannelsReadsAllClosedOnes`. The tester's script failed before the fix.

# A leader on a congested inbound link stopped its ledger

**Found by** a model tester (core), on 54749450.

**Symptom.** Five replicas on five hosts, and 15,000 B/s into the leader under 200 kB/s of load. It led for all 45 s, with 3 to 7 planned handovers and no election, and almost nothing executed.

**Cause.** A planned handover waits until the leader has seen its log committed, for at most 3 s, and the acknowledgements were later than that. They still arrived often enough to prevent a step-down, and the leader's heartbeats prevented an election.

| Option | Result |
|---|---|
| Request the campaign when a planned handover times out | The test failed in 4 of 8 seeds, with groups of 4, 6 and 7. It would not help a ledger on one host either, or one without a free move |
| Step down when a majority's round trip is long | Rejected by reading: that is long too while a large block travels to the followers, where another leader gains nothing |
| Hand over at once when the frames *from* a majority are late (chosen) | 8 of 8 seeds, on one host and on several. In the tester's script 3,325 of 3,421 messages had executed after 34 s, against 834 of 4,976 after 49 s |

**Fix.** Each frame has its sender's monotonic time, so the clock's bounds give its delay above the fastest one. If that is 2 s or more for a majority of followers in five ticks, the leader asks one to campaign.
It shares the limit of one term per 30 s with the check for a late process, because a common cause would otherwise move the leadership in circles.

**Tests.** `TestLeaderOnACongestedLinkHandsOver`.

**Cost.** The leader's uncommitted transactions get an unknown result, and the SDKs repeat them. It learns of its successor late too, and repeats the request and its log line at each tick until then: 51 times in the script.

**Open.** A leader that loses 60% of its inbound frames stays: 2,118 of 3,443 messages had executed after 34 s. The frames that arrive are on time, and in virtual time the group committed over 98% of its load, so presumably the agents' frames are what is missed.
That fault is the frame-level hook. TCP turns a loss into a delay, which was not tested with a shaped link. One fix was tried: a link that loses over 30% of the load reports counted as 200 ms slow. The test drops every second frame, but that hit only 11 to 23% of the reports, even at varying intervals, so it failed in 8 of 8 seeds and was removed. A sound measure needs a sequence number in every frame. `TestKnownIssueLeaderThatLosesInboundFramesStays` shows it.

# Replacing a hub's leader within a second

## Problem

A paused or cut-off leader cost three timeouts: 0.7 to 1.2 s for its followers, about as long for each agent, and 1 s for each client. The target for a hub's messages is a p99 of 1 s.
A leader that was stopped for 450 of each 500 ms met none of them, and led for 25 s.

## Options for the election timeout

| Option | Result |
|---|---|
| 450 ms for every ledger | Rejected by reading. An idle leader's frames can be 360 ms apart, and every stall of a busy machine would cost an election |
| The leader permits it in each frame, and followers extend it after stalls (e47890b) | Changes the header of every frame, so it cannot run beside the last release. It needs a second heartbeat timer |
| Leader and followers each derive it from the appends (chosen) | The log must have grown by 1 MiB/s for 10 s with no gap above 330 ms. One stall, or one late timer of the follower, restores the long timeout for 10 s |

Only the detection is shorter. An election still lasts as long as its votes' writes (slow-fsync-prevents-election.md).

Under the same condition a cut-off leader steps down after 0.4 to 0.6 s, which releases its clients, and a leader gives its followers the names of its agents, to which the successor announces itself.
The Go SDK asks the other replicas for the leader after 400 ms of silence, on a stream that was busy. e47890b did so on every stream, and had to estimate each client's delay.

## Measurements

The `leader-*` scenarios with 7 ledgers, single runs on a machine with a load average of 60 to 105. The figure is the p99 overhead of the affected messages.

| Fault | 3,000 messages/s: the long timeout applied, ms | 9,000 messages/s: the short one, ms |
|---|---|---|
| Kill | 169 | |
| Pause | 1,208; 1,171 | 577 |
| Partition | 1,263 | 604 |

Those runs had a timeout of 450 ms and a gap of 250 ms. Entries of several blocks then put 280 ms between the appends of a ledger with a finality delay of 450 ms, which silently restored the
long timeout. The gap is now 330 ms, and the timeout 500 ms with a heartbeat at every tick. A ledger with a finality delay above about 480 ms appends too seldom for it.

They also needed only 512 KiB/s for 3 s. A test of overload then saw an election at a load average of 110. Its leader had been silent for at least 0.9 s, so the short timeout may not have been
the cause, but a starved machine must not cause elections: the conditions are now stricter, and a follower's own lateness counts.

With the final conditions, at 10,000 messages/s and the seeds 1 to 3, a pause gave 719, 717 and 2,091 ms, and a partition 635, 828 and 1,842 ms. The third seed misses the target: its busiest
transit ledger is no hub, and keeps the long timeout because of its finality delay.

## A leader that seldom runs

Its heartbeat timer is late by more than an interval at every tick. After five such ticks it hands over: 3.0 s in `leader-intermittent`. If every member is short of CPU a handover does not help, so a
member does that in one term per 30 s. Without that limit, `TestLedgerWhoseMembersAreAllShortOfCPUSeldomHandsOver` fails.

The rate was first the mean since the last gap. In `test/overload`, one burst of large transactions then gave a follower the short timeout, at a time of the run at which followers
saw the leader pause for up to 417 ms. Now every window of 2 s needs the rate. `TestBurstDoesNotMakeASlowlyGrowingLogSteady` fails with the mean.

## Any finality delay

The third seed's ledger had entries of 1 s, so it lost that much with its leader, and its log was never steady. From half of the busy rate on, entries now end after 310 ms less one tick.
Such an entry still has over 100 KB. A ledger with a finality delay of 2 or 5 s is replaced within 570 ms in virtual time. Every leader with work also shares its roster, because agents needed longer than the election.

The `leader-*` scenarios with 7 ledgers at 10,000 messages/s, one run per cell at a load average of 50 to 175, gave these p99 values in ms:

| Fault | Seed 1 | Seed 2 | Seed 3 | Seed 3 after a warm-up of 30 s instead of 15 |
|---|---|---|---|---|
| Kill | 258 | 262 | 306 | |
| Pause | 712 | 716 | 1,221 | 845 |
| Partition | 719 | 881 | 1,331 | 908 |

So the third seed still misses the target. In a traced run the long timeout applied: its load reaches the busy rate only after the finality delays, and the fault comes before the 10 s are complete.
A shorter period would bring back the elections in `test/overload` that it was lengthened for. Heartbeats every 100 ms would allow a timeout of 400 ms. That was rejected by reading, because a ledger that appends at every tick would tolerate 100 ms less of a stall.

## The leader's pauses under overload

A trace of `test/overload` found single events that applied three to six late blocks, for up to 387 ms, while the process's other goroutines ran. Frames leave at the end of an event, and the last heartbeat can be
160 ms older, so followers saw gaps of 544 ms. An event now stops applying after 40 ms. One block took up to 195 ms at a load average of 100.

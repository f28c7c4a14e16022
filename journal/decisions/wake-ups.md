The figures in this file are of commit e47890b. Its runtime and its agents are in the product; [runtime-port.md](runtime-port.md) and [agents-port.md](agents-port.md) have the ports and what they omit.

# Wake-ups, polls and the agents' cost

## Problem

At 3,000 messages/s, 2c549c8 used 11.5 cores, half as many as at 30,000. A process is idle when most frames and timers reach it, so each costs a thread's
wake-up and runs with cold caches. In a profile of a 14-ledger network, a socket write took about 30 µs, and its read and the scheduler about 20 µs each.

## Counts

Per second on the reference network at 3,000 messages/s, with a 5 s window, in virtual time. A write is all the frames for one peer at one time.
The later column also has the new block schedule and 80 ms between a client's transactions, which left the rates of deliveries and committee checkpoints within 5%.

| Socket writes | ea271bc | 69ac50e | Change |
|---|---|---|---|
| Leaders' keep-alives and statuses | 2,737 | 636 | Only the subscribers that wait for publications get keep-alives. Other agents detect silence when a query is open |
| Renewals of subscriptions | 362 | 42 | They share a query's write |
| Relayers' polls of receivers | 1,042 | 368 | They share a delivery's write, and are rarer while every batch is admitted |
| Requests and signatures for windows | 1,131 | 289 | Collected every 500 ms for all links, ahead of maturity |
| Publications to proposers | 449 | 258 | A standby gets them late, as watchers do |
| Checkpoints for witnesses | 532 | 184 | A third of the neighbours per second, and all of them once the sender is quiet |
| Requests and signatures of attestors | 6,051 | 5,472 | A relayer waits up to 2 ms for the other ledgers of a tick, which now share its committee |
| Claims | 241 | 303 | No interval of 60 ms |
| All writes from and to agents | 19,900 | 14,000 | |
| Agents' periodic timers | 4,000 | about 200 | One phase per process |

A witness's checkpoint is also a transaction with a certificate check on every replica. If a sender and its relayer stop at the same moment, the newest retained
checkpoint is still at most 1 s old, but two thirds of the neighbours have one that is up to 2 s older.

## The runtime

Millicores of a 55-process network at 500 messages/s. Both sides of a row ran at the same time on a machine with other load, once.

| Change | Without | With | Context switches per second |
|---|---|---|---|
| Timers from a `timerfd` in the network poller (f97a46b) | 2,069 | 1,883 | 12,500 to 8,800 |
| Then one thread per replica instead of two, and of eight on a hub | 1,739 | 1,591 | 9,500 to 7,600 |

A Go timer wakes the runtime's monitor thread and often a spare thread too, and was up to 2 ms late. The median overhead fell from 91 to 85 ms with the `timerfd`.
While the monitor sleeps nothing is preempted, so a job that takes the last thread now wakes it. `TestTimerRunsWhileAJobOccupiesTheOnlyProcessor` fails without that.

The API's sockets now use the transport's raw system calls, and so does the check of the saved time. The monitor's share of a leader's CPU fell from 6 to 1.5% with all
of these. The saved time alone was 11% of a follower's context switches. The API's sockets were not measured by themselves.

## The optimistic link's tail

Messages that crossed an optimistic link waited up to 60 ms for the proposer's next claim. Where the window was shorter than the receiver's finality delay, they also
waited for an estimated maturity that was 160 ms late. The proposer now claims at once, and a claim's block has the time of its admission, so the estimate is gone.
On the 55-process network, p99 with and without a window went from 289 and 136 ms to 137 and 139 ms.

A standby proposer that looks later then took over for no reason. The leader's view of pending claims showed the deletion of a delivered claim and hid the delivery, so
the claim seemed to be missing. That view now repeats each delivery.

## Little or no gain

| Option | Result | Kept |
|---|---|---|
| One request per tick to each attestor | I expected to halve the attestors' cost. Messages in transit close blocks between ticks, so few checkpoints coincide. Attestors took 8.3% as much CPU as replicas without the wait, and 7.4% with 2 or 5 ms. The 5 ms added 2 ms to the mean relay time | 2 ms |
| A frame that pushes the receiver's cursor | Not built. A poll in a delivery's write costs the same one write, and its order after the deliveries proves a loss | no |
| Standby relayers that poll half as often, or trust the primary's reports | Not built. I estimate 1% of the CPU at 3,000/s, for a takeover that is 0.5 to 4 s later | no |
| Waking the monitor only after a long job | Always waking it cost −1.2 ± 1.1% of a replica's CPU | no |
| Starting `Prepare` only while no certificate is being collected | No gain in the stages `apply` and `signing`, in one noisy run | no |
| Profile-guided optimization | 9, 12 and 12% **more** CPU per replica, ± 1 to 2, as in `cpu.md`. I did not find the cause | no |
| Admitting a known relayer's deliveries without a signature check | Not built. I estimate 4% of the CPU, but one forged batch would stall its link for a finality delay | no |

## What remains

On a 14-ledger network at 750 messages/s, alternating runs took 1.28 and 1.61 cores with all changes up to 6784071, and 1.94 and 2.29 with 2c549c8. That is 0.66 and 0.70,
where the goal was half. Context switches fell from 44,000 to 19,000 per second.

Sockets, TLS, the scheduler and garbage collection take 30% of the CPU, and the API's HTTP/2 another 7%. Agents take 18%.
Half of that is attestors, and 60% of theirs is one certificate check and one signature per checkpoint. Only fewer checkpoints reduce it.

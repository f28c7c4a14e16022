# Failover and overload at full size

## Question

Failover and overload meet their targets on up to 14 ledgers, and miss them on the reference network at 30,000 messages/s. Which queue forms first there, do the resends cause it,
and why does a source refuse late? Smaller networks do not show these faults, so the runs use one otherwise idle machine of 32 cores, on which all replicas share one disk.

## Conditions

The machine is an AMD EPYC without AVX-512, with 0 to 45% stolen time. Its disk sustains about 300 MB/s, which is what the peak writes, so **it has almost no spare capacity at 30,000/s**.
The disk holds 24 GB, which a run fills in 60 to 100 s, so the runs are shorter than their defaults and wait 60 s for the drain. Temporary code logged each hint, limit, resend and relayer state.
Every row is one run, and the noise of the machine exceeds most differences between rows.

## Runs

"Before" is c5475837. The numbers refer to the changes below. The window is 15 s, and 5 s in `hub-limited`.

| Run | Code | Result |
|---|---|---|
| `hub-failover`, 30 s; untouched memory, 15 to 45% stolen | Before | Late before the fault. Links into `hub-b` reached 24 s. 6,026 avoidable expiries, 86,480 unfinished. The disk was probably full at the end |
| `hub-failover -peak 20000`, 25 s | Before | New unordered 2,242 ms, during a stall of the machine; held 29.4 s; 120,507 retries; no avoidable expiry |
| `hub-failover`, 20 s | Before | 3,085 ms; held 28.4 s; 148,089 retries; no avoidable expiry; 2,009 unfinished |
| The same; 12 to 35% I/O wait from before the fault | 1 to 5 | No figures: the restarted hub did not answer within `-recovery 5s`, which aborts the scenario. Links were at most 2.3 s late |
| `large-payloads`, 20,000/s with refusals, 60 s | Before | Filled the disk; no result |
| The same, 36 s | Before | First limit of a source 12 s after the first queue, and at most 7 sources had one. 63,689 refused, 3,500 resends/s. It filled the disk with 133,218 unfinished |
| The same | 1, 2, 3 | First limit after 4 s, at up to 51 sources. 203,320 refused, 24,485 retries, all finished. Accepted p99 15 to 30 s |
| The same; up to 35% stolen | 1 to 4 | First limit after 2 to 4 s. 271,943 refused, 3,124 retries, all finished. Accepted p99 11 to 24 s |
| `hub-limited`, 30 s | 1, 2, 3 | 14,772 ms; last crossing after 18.7 s; 5,800 retries |
| The same; the disk fell to 96 MB/s | 1 to 5 | 11,975 ms; last crossing after 22.9 s; 40,629 retries |
| `deadlines-outage`, 15 s | 1 to 4 | Unaffected 4,339 ms; 14 avoidable expiries; 191,309 retries; 136 unfinished |
| No fault, 30,000/s, 35 s; 6.6% stolen | 1 to 4 | No limit at any source. p50 180 ms, p99 872 ms |
| The same; 9.3% stolen, 16% I/O wait | 1 to 5 | No limit at any source. p50 201 ms, p99 1,735 ms |

The audit counts a message that is unfinished at the end of the drain as `no_outcome`. It reported no other violation.
**The earlier limits of `large-payloads` are not shown to be a gain of change 1:** in both later runs the hub kept reporting, and its first limits preceded the common delay.

## Changes

Each has a test that fails without it. None was measured alone at full size.

1. **A common delay.** On a full disk, 10 to 19 ledgers were late throughout. The hub committed nothing for seconds, so its hints were blocked and showed no growth. It then became `unreachable`, which counted as an outage:
   limits needed 4 s, and its messages were resent to the same disk. An eighth of the ledgers being late now counts as a queue on every link, and after 2 s starts limits without evidence of growth. With up to 45% stolen time and no full disk, at most 4 of 61 were late.
   A count of queued links was rejected as that signal: the return of one hub gives as many.
2. **Slow growth ends with the busy signal.** A source with 12 s of finality has a feedback delay of 14 s, so one queue slowed its growth for 84 s. `rollup-00` resent 150 to 300/s on an idle network.
3. **An admitted batch lacks no claim.** Quiet optimistic links reported a claim queue of 15 to 27 s for a moment, which counted as a queue for the pace. `deadlines-outage` had none afterwards. Why `ClaimedHeight` is below such a batch was not examined.
4. **A relayer resumes its window after `not_leader`.** The overloaded hub changed its leader four times in 30 s, and answered a poll after 2 s. A window that doubled from 1 needed 14 s to reach the link's 26 batches/s. In virtual time, a backlog of 3 s now ends at least 1 s sooner.
5. **A leader predicts paths with the reports that it has logged.** Its state has them a finality delay later, so it refused sends for up to 12 s for a hub that they no longer crossed. In virtual time that was 5,400 refusals, and is now none.
   In `hub-limited`, the sources with a limit in three intervals of 3 s after the reports fell from 30, 13 and 7 to 9, 7 and 1.

## Wrong guesses

- **The resends of `hub-failover` do not ramp past the capacity.** They stay at 4,000 to 6,000/s, or reach 8,700 in the last run, of which 3,000 are the base rate, and that exceeds this machine's spare capacity. To deliver 150,000 held messages in 15 s it would need 10,000/s.
- **Most of the late first refusal is no delay of the controller.** The disk fills only 17 to 22 s after the start, when the first challenge windows end. The timeline lists a message under the second of its send, so the relay seems late from the start.

## Open

- What is inside a challenge window arrives whatever the limits, so `large-payloads` has accepted messages that are 20 s late.
- In `deadlines-outage` the resends start at 10,500/s and saturate the leader of `hub-b` for 10 s. A saturated event loop shows only as queues on inbound links, and a source with 12 s of finality has that much on its way. A lower start would miss the 15 s of held messages by more.
- In `hub-limited`, limits start 1 to 3 s before the reports of `slow`. The producers then catch up, and the disk saturates.
- On a full disk the hub's leader still changes, and its event loop is at times fully busy. Single ledgers stopped for 10 to 14 s. The cause was not examined.
- The limits below the capacity on 16 machines of two cores were not examined.

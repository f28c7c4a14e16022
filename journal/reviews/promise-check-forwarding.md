# The promises with forwarded appends, saturated machines and the split replica

**Question.** Do [the promises](../../docs/reference/promises.md) hold on real processes after the changes since 54749450?

**Answer.** No message was lost, executed twice or out of order, or executed after its refusal. No consumer group or outcome follower skipped anything.
One regression cost availability: [the `cpu` limit outlasted its cause](#the-cpu-limit-outlasts-a-shortage). 53abedfc bounds that.

## Method

The network, the writers and the second checker are those of [the previous check](promise-check-overload.md), with seven hosts and ledgers of 4 to 7 replicas. One machine ran all of it beside other work.
`test/promises` and `audit --require-settled` judged the runs too. The reviewer wrote none of the product.

- 1.6 to 2.6 MB/s of payloads made three ledgers forward their appends. The sockets' byte counters showed the leader and the forwarders before each fault.
- Those faults killed, paused or cut off the leader, a forwarder or both forwarders. Others wiped a forwarder, gave it an old or slow disk, or paused it across a restart of the leader or of a receiver.
  Three runs also killed whole ledgers and then the whole network.
- Three workers of a group ran on each of two inboxes, and an outcome follower on each of two sources. Every 1.5 s one of them was killed or paused.
- The second checker gained rules. Each entry reaches a worker, in its partition's order. A fenced worker handles at most one more entry. Each outcome is logged once and agrees with the inbox.
  No status is pending after a worker had the entry.

Ten defects that were planted in a copy of a record were all reported.

## Runs

"Earlier" is fda8c8a3 to 51dfd6d5. "Final" is e99decd0. The counts are saved messages, and all of them settled.

| Faults | Earlier: runs; saved | Final: runs; saved |
|---|---|---|
| Forwarded appends: 211 and 77 faults with active routes | 4; 526,173 | 2; 252,401 |
| An upgrade of 52 processes from 635ed7f with wipes and 25 leader faults, then the activation and kills of forwarders | 2; 328,850 | 1; 162,255 |
| Rate limits, a slow destination, drains with kills, a hub's outage, a kill of the whole network | 2; 257,830 | 2; 217,086 |
| Slow disks and leader faults at the sources. One earlier run had replicas of 635ed7f | 3; 293,556 | 1; 88,482 |
| 25,000 messages/s on three cores, with leader faults | 1; 859,205 | 1; 789,411 |
| Two hubs with 34 links each, a slow destination, two outages of a hub | 1; 242,420 | 2; 393,424 |

The final runs had 961,887 sends of `test/promises` refused as `overloaded`, 85,353 proofs, 917,721 entries of groups under 827 leases, and 722,824 followed outcomes.
Two further runs on ae285612, which has the fix below, were clean: the third row with 129,887 messages, and the fifth at 15,000/s with 791,553.
One earlier run lacked `test/promises` because of a wrong flow file, and a further one is left out because its writer was stopped by hand.

Two reports were no violations:

- The checker of 635ed7f refuses linked proofs after the activation, as the changelog says.
- The second checker took a block's time for the time of its decision, and so reported three pending statuses on a slow disk. Each preceded the entry's delivery. The last rule above replaced that one.

Replicas of 635ed7f never met a forwarded append. Forwarding needs rules version 4, and such a replica then refuses to start, also on an empty disk.

## Times on e99decd0

The ledger has seven replicas, a finality delay of 300 ms and forwarded appends.

| Fault | Measured | ms |
|---|---|---|
| The leader is killed, 16 times | Until the next leader | 11 to 41 |
| The leader is paused soon after a restart or election, 8 times | The same | 681 to 923 |
| None, 3 times | The slowest send | 358 to 388 |
| One forwarder is paused or killed, 6 times | The same | 358 to 375 |
| Both forwarders are paused, 3 times | The same | 472 to 564 |
| The leader is paused after 11 s of load, 3 times | The same | 878 to 1,353 |

After 14 power losses without a FIN on an idle network, a send took 1.7 to 3.2 s instead of 1.9 s. 54749450, with keep-alives every 3 s, needed 1.7 to 3.3 s.
A message passed a paused hub with 34 links after 3.7 s, and after 18 s in that hub's second outage within a minute, which is [the documented wait](../../docs/reference/failover.md#resends).
First runs of the sends' times and of that hub overlapped with the busy loops below, and had delays of up to 25 and 33 s. They were repeated without them.

A wrong guess: a forwarded append that arrives after its leader's end renews the lease, and should cancel the fast election. It delayed none of 28 elections beyond 39 ms.

## The `cpu` limit outlasts a shortage

Seven hosts on two cores carried 4,000 messages/s without a refusal. Then 12 to 30 busy loops shared those cores for 35 s.

| Code | Runs | Refusals after the loops have ended |
|---|---|---|
| 51dfd6d5 | 1 | None after 5 s |
| e99decd0 | 2 | 72% and 59% of the sends after 70 s, with the `cpu` stage "0 ms late" |
| 53abedfc: the bound lapses after 30 s without a delay | 1 | None after 35 s |

b803d2e5 keeps that limit below 1.25 times the mean rate of 30 s, so it doubles only every 45 s. It ends 12 s after its last refusal, and a constant load is refused until the limit has reached it.
This check did not measure the third row under the [sustained overload](../decisions/saturated-machines.md) for which the bound exists.

## Not run

Packet loss, loss of unsynced writes, clock faults, restores, the 10-minute window, lending and governance.

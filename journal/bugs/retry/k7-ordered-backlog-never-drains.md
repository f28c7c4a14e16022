# An ordered backlog never drained after an outage

**Found by.** The scenario runs, then a model tester (record against promises).

**Symptom.** 20,000 to 30,000 messages stayed in flight after a 10 s outage at 4,000 per second.

**Cause.** While a channel has early messages each arrival is stored too, and a block decided at most 1,024 stored ones.

**Failed attempt.** Bounding the drain by work alone broke `TestDrainIsBoundedPerBlock`: a block without arrivals need not do more than before.

**Fix.** Under rules version 3 a block may also decide twice as many as it stored, with the budget of execution that those left unused. The second
check of the chain stays, because an epoch can end without a revision.

**Test.** `TestBlockDecidesMoreEarlyMessagesThanItStores`.

**Cost.** The sum of a block's budgets is unchanged. A stored message costs more CPU than one that executes at once, so a destination near its CPU
limit can still fall behind.

## 20,000 ordered messages/s with an outage of 45 s

Two sources send 32-byte messages through a hub to one ledger, with default limits, on real processes pinned to 10 cores of a shared machine. The link from
the hub is halted from second 10 to 55. One `status` request per second measures the reads. Each row is one run; about 14,000 messages are in flight without a fault.

| Code | Second path | In flight at 28 s | 48 s | 68 s | 118 s | Slowest read |
|---|---|---|---|---|---|---|
| The fix above | Yes | 276,751 | 350,073 | 417,117 | 510,518 | Not measured |
| The same, with a CPU profile | Yes | 288,729 | 474,893 | 637,041 | Ended | 5,960 ms |
| With the fix below | Yes | 100,189 | 21,897 | 14,353 | 14,283 | 178 ms |
| With the fix below | No | 402,801 | 802,809 | 13,877 | 14,237 | 201 ms |
| With the fix, reading the destination's refusal log instead | Yes | 113,534 | 22,581 | 14,531 | 13,504 | 103 ms |
| With the fix and timeouts of 90 s | Yes | 97,824 | 22,612 | 14,255 | Ended | 110 ms |
| With the fix, and the destination killed instead | Yes | 415,933 | 815,941 | 166,110 | 15,366 | 3,035 ms |

**Cause.** After a failover, new messages took the new path at once and overtook the resend, so every one of them was stored. Reading them back took 65% of
the destination's event loop. It fell behind, the sources timed out and changed the path again, and that state lasted as long as the load. No quota overflowed.

**Fix.** Under rules version 3, an ordered message whose predecessor still waits on the failed path takes that path too, and the resend continues until it has reached
the newest message (`resend_extension.go`). The new path then carries each message once and in order. A block may resend as many more as were saved since the last one.
Tokens are earned as before. The extension ends when the old path carries an outcome, so a path that was only congested does not double the load.

**Rejected.** Holding the first attempt back would save the copy on the failed path, but `status` and the event log would describe an attempt that was never made.

**Tests.** `TestOrderedMessagesDoNotOvertakeTheResendOfAFailover` (3,900 early messages before, 0 now), `TestExtendedResendRepeatsNoUnorderedMessage`.

**Cost.** The failed path's outbox also gets the messages of the recovery, which arrive as duplicates when it returns. Messages still overtake on a much slower path, or
if their timeout is below six round trips (about 35 s here).

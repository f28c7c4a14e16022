# A budget per block and a share per client

## Problem

A block's size was bounded, but not its work. One transaction of 512 retries of a 256 KiB message took every replica to 1,380 MiB and caused an
election; the format allows 4,096. Every limit was one pool, so the first client to fill it had the others refused.

I listed each loop whose length does not follow from its input. Per block, with the tests of `budget_block_test.go`:

| Small input | Large work | Before: written, allocated, MiB | After |
|---|---|---|---|
| 4,096 retries of 32 KiB | An attempt each | 128, 1,474 | 0, 1 |
| 128 cancellations | An attempt each | 32, 318 | 4, 26 |
| A probe's acknowledgement | Up to 512 resends per group | 20, 123 | 4, 27 |
| A call | A fan-out | 128, 864 | 29, 153 |
| 100 messages, or their acknowledgement | 100 handlers of 1 MiB | 100, 328 | 32, 105; 16, 52 |
| An acknowledgement | Moving all older unsettled messages to keys | 32, 33 | 4, 7 |
| 4,096 refused operations | A stored response of 278,564 bytes | | Under the transaction's 4,185 bytes |

The others were: probes and expiry sweeps of many groups, route searches, a revision's rerouting, sending acknowledgements, repeats of a
transaction with a large response, deleting responses and results, and the watermark's walk over all that follows a closed gap.

## Counting work

| Option | Result |
|---|---|
| A count per loop, as for resends before | 512 messages are 1 MiB or 512 MiB, and the counts multiply by the number of groups |
| Metering every call of the store | Complete by construction, but every cache or saved read would change the rules. Not built |
| Explicit charges where messages, keys and routes are loaded (chosen) | A place can be forgotten, so a fuzzer measures allocation and written bytes independently |

The fuzzer found one such place at its third seed: a handler's output was copied before its size was checked, and 4,096 calls allocated 4 GiB.
With that charged, the largest block of 39 seeds wrote 50 MiB and allocated 204 MiB.

Each kind of work has its own budget, because with one budget the transactions, which come first, would starve settlement, which frees the backlog.

**Transactions** cannot be carried over inside the ledger, since a block answers all of its own. They are refused with `overloaded` before they use
a producer sequence. A share per block would not do: with a finality delay of 12 s, 240 full blocks are proposed before the leader sees the cost
of the first. So the leader limits what it can estimate, and `Apply` limits the rest as a rate. The price is a ceiling. `send --batch` of 300,000
one-byte messages took 3.6, 4.1 and 4.0 s, against 3.0, 3.0 and 2.8 s with the previous release, on a busy machine and with the release's other changes.

**Acknowledgements** wait in a queue per stream. I first meant to match the stored packet again in each block, as settling is idempotent. A
message from before the upgrade has no stored digest once it is settled, so the rest of its commitment would never match again. The matched
ranges are kept instead, and only the chain is checked again.

**Moving old messages** changes no result, so its budget also applies when a block of rules version 1 is replayed. It has a class of its own for that
reason: replicas that replay different numbers of blocks would otherwise disagree about the budget left for other work.

I applied the handler's limit to queries as well. That was wrong: 23 of 1,600 simulator seeds failed on a large inbox read, and a query is in no block.

## Shares

| Option | Result |
|---|---|
| The limit divided by the registered clients | One client holds 3.5 million messages in the reference load, whatever the number of idle clients |
| A fixed half | Two clients fill it, and the outbox's half is too small for that load at 1 KiB |
| Three quarters of what the others leave (chosen) | No configuration and no migration: older data counts as that of the others |

Outboxes and results are released without an owner at hand. Recording one per batch would cost an append per link and block, so only the last
quarter is attributed, and a release relieves all owners in proportion.

Route groups now have the client in their key. That gives each message an owner without changing its record, and keeps one client's resends
from queueing before another's. Stalled channels beyond their 128 groups used to fall back into the common group, whose probe then never
settled; they now share an overflow group. With 300 of them behind a dead hub, another message is rerouted and executes after 9 s.
The cost is that each client finds a dead hub by itself, and that the state grows with clients times streams.

`Prepare` and `Apply` per message of 128 bytes at the source, alternating on a busy machine: 4.9, 4.3 and 5.3 µs before; 5.7, 5.2 and 6.0 µs after, with
the same allocations. Hubs and destinations did not differ. Of that, 0.2 µs was compressing responses, which is now done only for those with refusals.

## Left open

The [review](../reviews/budgets-review.md) closed the last two.

- A block of rules version 1 with thousands of retries still exhausts memory on replay, because its batches are signed history.
- Matching an acknowledgement of messages from before the upgrade reads all of them in one block.
- Results are released only up to the source's watermark. Releasing others needs the settled set in the attempt's format.

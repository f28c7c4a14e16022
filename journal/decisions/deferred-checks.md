# A leader verifies its deliveries in one batch

## Problem

A leader verified each delivery's certificate by itself, on its event loop. At 30,000 messages/s (9a6fbb7e) that was 6.6% of all CPU, and a third of the loop of `hub-a`'s leader, which was the busiest thread.

## Options

| Design | Verdict |
|---|---|
| Hold deliveries until their block closes | Not built. Most blocks have 2 or 3, and the check would be on the latency path |
| Hold all transactions until the entry is due, and admit them with their arrival times | Not built. Queries, refusals and claims would have to see held transactions |
| Admit without the signatures, and verify them before the entry is replicated | **Chosen.** Nothing observes a transaction before its entry is in the log, and every logged delivery is still verified by its own signatures |
| The same with covers | Not built. A delivery with a corrupt certificate could then enter the log |
| After a forgery, discard the open entry as a change of leader does | Not built. One stolen agent could delay every link and client |

What an unverified delivery can reach, and what contains it:

- **The witness** learns its checkpoint only after the check. An answer must cover what is committed, and it still does.
- **The link's cursor** in the leader's view. Before it refuses any batch as a repeat, the leader finishes all checks, so a forgery cannot displace the genuine batch. A relayer that has seen the cursor
  advance and fall again resends, as after a change of leader. Genuine batches behind a forgery stay in the entry, and `Apply` refuses them as gaps.
- **The link's budgets** are refunded. The budget for small batches and the meters of congestion are not: see [the review](../reviews/verification-review.md).
- An agent gets one chance per term. After an invalid signature, its submissions are verified at once. Clients' always are.

The batch only fills the signature cache. Each admission then finishes on the event loop with the ordinary check, so no result depends on the offloaded job.

## Result

I expected 3.3% of all CPU, from the price of a signature in a large batch. Tables per key (2240fc34) landed first, and made that price almost independent of the batch.
Two networks of 14 ledgers ran side by side at 5,000 messages/s, once, with those tables. These are samples of 12 s at 999 Hz:

| | Before | After |
|---|---|---|
| All processes | 24,806 | 24,542 |
| Their signature checks | 4,035 | 3,834 |
| The hub's leader | 1,100 | 1,085 |
| Its event loop | 672 | 552 |

So the gain in CPU is under 1%, and within the noise. The change stays for the event loop, which loses 18% of its work. That helps only a leader with a second core.

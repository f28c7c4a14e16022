# A second process overtakes an ordered message of unknown fate

**Found by** reading; see [the earlier leads](order-across-restores-and-processes.md). A process sends m1 without a key, gets an unknown fate, and ends. Another process of that client sends m2, and the network then delivers m1.
On real replicas, with m1 signed first and submitted last, m2 got the ID 2 and m1 the ID 3.

**Which promise.** The SDK's invariant is for one `Client`, and an unknown fate may take effect later, so neither is broken. The destination executes the channel in the source's order.
What breaks is the brief's "execution follows sender order", if the sender is the client's name and the order is that of its calls.

**Attempt:** `experiments/channel-dates/refuse-earlier-date.patch`. The source stores the date of each channel's newest message, and refuses an ordered send of another producer with an earlier date.
A dead sender never signs again, and with a transient code a living one can. One run each, on real processes with 300 ms finality and the unchanged SDK:

| Case | Without the rule | Refusal `transaction_expired` | Refusal `rate_limited` |
|---|---|---|---|
| m1 is signed 1 s before m2, and arrives after it | m2, m1 | Only m2 | Only m2 |
| The same, but m1's date is 2 s ahead, as from a wrong estimate of the ledger's time | m2, m1 | m2, m1 | m2, m1 |
| No fault: 16 callers of `Send` in two clients, failures of 240 | 0 | 0 | 8 |
| No fault: 16 callers with keys in one client, failures of 240 | 0 | 53 | 37 |
| No fault: two producers, failures of 4,000 | 0 | 1,972 | 0 |

It was rejected. Programs that follow the manual fail without a fault, and the order then depends on clocks. It also needs a write per ordered send, and an hour of state for a settled channel, which is promised to take none.

**What is proved.** No fix gives both halves of the brief's sentence, "follows sender order" and "never skips". When m2 arrives, the second process and the ledger see the same as if m1 had never been sent, so m2 must be saved, at once or after any fixed wait.
If m1 arrives later, the ledger can only save it, which reorders, or refuse it, so that m2 has executed without it. The first row shows both. Only the caller can name the predecessor, and repeating its key does that.

**What is not proved.** The first half alone may be possible: new SDKs could sign again after such a refusal, and date a transaction by a block that they have seen. That is a new format, and its result is the missing m1.

**Open.** `TestKnownIssueSecondProcessOvertakesAMessageWithoutAKey`.

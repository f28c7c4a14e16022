# Refusing sends while several witnesses are ahead does not fix early deadlines

**Found by** reading: it was the option left for [a source whose clocks stay behind](../../decisions/catching-up-with-witnesses.md#the-limit-that-stays). **The bug stays open.**

**Attempt.** A leader polled its witnesses without end, and refused client transactions while two of them were over 1 s ahead of its block time. It ran in virtual time on a chain of three ledgers.

| Run | Before | With the refusal |
|---|---|---|
| The middle ledger is 12 s behind; timeout of 10 s | Expires at once | Refused |
| The same, timeout of 1 hour | Executes | Refused |
| An end ledger, which has one witness, is 12 s behind; timeout of 10 s | Expires at once | Expires at once |
| The middle ledger is right, and both neighbours have accepted clocks that are 1 minute ahead; timeout of 1 hour | Executes | Refused, also 10 minutes later |

`TestKnownIssueSourceWhoseClocksStayBehindSetsEarlyDeadlines` still showed the bug.

**Why it was removed.** The second and the fourth run look the same to the middle ledger, up to the size of the lag. So two neighbours with wrong clocks, or with stolen keys, can stop the sends of a ledger that is right,
against the promise that other ledgers need no trust. A ledger with one link gains nothing.

**Not built.** Refuse only a send whose deadline its destination's time has passed already. That trusts nobody new, but only turns a certain expiry into a refusal, and only if the destination is a neighbour.
A longer timeout is still short by the lag.

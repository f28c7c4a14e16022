# Repeats of idempotency keys used up a link's rate limit

**Found by** a model tester (clients), on 4201d2d8.

**Symptom.** After the rerun of a keyed batch of 600 lines, which saved nothing, the client's next message waited 64 s for an idle link of 10/s.

**Cause.** The leader corrected a transaction's charge from its response, in which a key's stored result looks like a new message.

**Fix.** It keeps only the charge of the sends that the transaction has run. That also corrects the congestion limits.

**Test.** `TestRepeatsOfKeysAddNoDebtAtARateLimit`.

**Cost.** None. A repeat still counts until its block is applied, because admission reads no key.

# The search for a page of unsettled messages loaded payloads outside the limit

**Found by** the [review of the budgets](../../reviews/budgets-review.md).

**Symptom.** With five streams of 32 messages of 256 KiB, a later page loaded 16.3 MB. Its limit is 8 MiB.

**Cause.** A cursor is a height, which is stored with the payload. Each page made a binary search in each stream.

**Fix.** The search counts towards the limit. The heights of messages from 4 KiB on are cached outside the replicated state, until they settle. A search that
reaches the limit returns an empty page with the same token, and the next one continues from the cache. A token with each stream's position would need no
search, but a replica of ea271bc would refuse it.

**Remaining.** The first page loads one payload per stream outside the limit, once per message and replica: it has no token to repeat. The search does not
count payloads below 4 KiB.

**Test.** `TestSearchForACursorCountsTowardsThePayloadLimitOfAPage`.

**Cost.** A page can be empty. The cache has at most one entry per 4 KiB of backlog.

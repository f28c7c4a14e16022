# A link's rate limit failed concurrent calls of `Client.Send`

**Found by** a model tester (record of requests). A regression of 5554f86.

**Symptom.** 32 goroutines sent 800 messages over a link of 50/s, and 378 calls failed with `rate_limited`.

**Cause.** Concurrent calls share a transaction, and a block refused its unordered sends singly. Nothing repeated them.

**Fix.** A block applies a link's limit only to a producer whose ID says that it resends. Other transactions of several operations are saved, as on ea271bc.

**Rejected by argument.** A repeat in the SDK would not help programs that were built with the earlier one.

**Tests.** `TestLinkRefusesNoUnorderedSendOfASharedTransaction`. `TestBacklogOnARateLimitedLinkLeavesTimeForAnotherClient` now uses a resending producer's ID.

**Cost.** This undid a part of [an earlier fix](../retry/backlog-expires-other-client.md). [Delaying such transactions](../sdk/keyed-sends-bypass-link-share.md) failed too.

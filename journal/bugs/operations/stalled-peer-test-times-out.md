# A transport test timed out on overloaded cores

`TestStalledPeerBoundsTheQueueAndBlocksNoOtherPeer` failed once under `-race`, beside 20 other test processes on 8 cores: `timeout while waiting for a value`. Six reruns passed in about 1.3 s each.

**Cause.** The test stalls a peer while it fills the queue with 100 MiB. If that takes longer than the product's `TCP_USER_TIMEOUT` of 5 s, the kernel closes the connection, as it should, and the queued frames are lost.
An added stall of 8 s gave the same failure, and one of 3 s passed. The failed run's own duration was not recorded.

**Fix.** The test is about the queue's bound, so it gives that one socket the test's timeout of 30 s. Its workload and assertions are unchanged. It now passes with the added stall of 8 s.

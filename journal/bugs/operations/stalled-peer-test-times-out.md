# Open: a transport test timed out once on overloaded cores

`TestStalledPeerBoundsTheQueueAndBlocksNoOtherPeer` failed once under `-race`, beside 20 other test processes on 8 cores: `delivery_test.go:164: timeout while waiting for a value`. Six reruns passed in about 1.3 s each.

The test stalls a peer while it fills the queue. If that takes longer than the product's `TCP_USER_TIMEOUT` of 5 s, the kernel closes the connection. An added stall of 8 s gives the same failure, and one of 3 s passes.
So that is the probable cause. Neither the test nor the product is changed.

# Messages to a dead hub starved the failover around it

**Found by** a model tester (record against promises). ea271bc passes its case.

**Symptom.** One client sent ordered transit over a hub, and messages with four short timeouts to the hub itself. After the hub died, about 5,000 of 40,000 transit messages executed, although another hub worked.

**Cause.** Expire attempts and resends to the dead hub spent the owner's retry tokens, and the credits that the transit's resend had earned. That resend never reached the rate of new messages.

**Fix.** Under rules version 3, a stream is unreachable from the timeout of an expire attempt until its next acknowledgement. It then leaves the credits and half of the burst to the other streams.

**Rejected**, by reasoning: credits per destination, which would divide the limit among idle streams. And no expire attempts without an answer, with which one unanswered message would delay all others.

**Test.** `TestMessagesToADeadHubDoNotDelayTheFailoverAroundIt` fails without the fix. The tester's case had latencies of up to 7.8 and 11.0 s in two runs, and no failure.

**Cost.** Until its first expire attempt is overdue, the stream still competes for tokens. In the test, the failover takes about 10 s, against 7.6 s without those messages.

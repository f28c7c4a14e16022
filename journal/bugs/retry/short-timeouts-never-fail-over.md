# Traffic with a timeout below the round trip never left a dead hub

**Found by.** A model tester (record against promises).

**Symptom.** 300 of 300 messages with a timeout of 8 s expired while a second hub worked.

**Cause.** A path failed only when a message was overdue, and these left their group at their deadline before that.

**Rejected.** Counting the move to the settlement group as the failure: on a healthy path such a message has executed, and only its acknowledgement is
still on the way.

**Fix.** Under rules version 3 the verdict `expired` counts as a failure of the message's first path, once per timeout. The group tests the best other
path whose floor fits the timeout, and takes it once it works. The first version [took it at once](expiry-leaves-working-path.md).

**Test.** `TestTimeoutBelowTheRoundTripLeavesADeadHubAndReturns`.

**Cost.** The messages of the first timeout and settlement still expire. An expiry for another reason, such as a deferral, moves the group until its
next test of the preferred path.

# An expiry moved a group from a working path to a dead one

**Found by** a model tester (message delivery), in the fixes of failover.

**Symptom.** After a link was stopped for 5 s, 41 to 79 messages that were sent after its return expired. On ea271bc none did.

**Cause.** The fix for short-timeouts-never-fail-over moved the group at once, on news that was a timeout old, to a path that nothing had tested.

**Fix.** The other path is only a candidate. The group resends over it, repeats one new message per second over it, and moves when it carries an
acknowledgement. Without one in a round trip, the next expiry chooses another.

**Failed attempts.** A second model tester (the core under load) broke the first version twice. A candidate that never answered got no failure, so it was chosen
again (dead-candidate-blocks-failover). And any acknowledgement over the present path ended the test, even one of expired messages
(late-acknowledgement-cancels-candidate). `TestShortTimeoutsGetPastADeadCandidate` and `TestShortTimeoutsLeaveAPathThatDeliversTooLate` have those cases.

**Test.** `TestExpiryDoesNotMoveAGroupToADeadPath`.

**Cost.** When the present path is really dead, most messages of one more round trip expire.

# A group failed over to a path that was too slow for its shorter timeouts

**Found by** a model tester (message delivery), in the fixes of failover.

**Symptom.** With timeouts of 130 s and 70 s in one group, 50 of 50 shorter messages expired on a path of 100 s, while one of 0.8 s worked.

**Cause.** The slow path was chosen for the oldest message's deadline, and then taken because of the earliest one, which it could not meet.

**Fix.** The earliest deadline only moves the group to a path that meets it.

**Test.** `TestShortTimeoutsDoNotFailOverToAPathThatIsTooSlowForThem`.

**Cost.** One more route search in that case.

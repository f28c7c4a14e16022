# An idle ordered channel copied a dead alternate path

**Found by** a model tester (failover). It was a regression of [the fix for idle channels](retained-groups-keep-dead-alternate.md), 90436ee.

**Symptom.** One unordered message failed over while the preferred hub was paused. That hub resumed, and the alternate one died. 10 s later, 98 of 100 ordered messages with a timeout of 5 s failed.

**Cause.** `hasOutdatedRoute` compares two timestamps of any age. The channel group left its working path for that of an idle shared group. Only its oldest message tested the preferred path,
and the others expired before they were overdue.

**Fix.** The route is copied only if it has also carried an outcome for the shared group within one round trip of the preferred path, about 5 s.

**Rejected**, by reasoning: also copying a preferred route of any age, or a recently selected one. Neither is known to work, so either could replace a working path with a dead one.

**Test.** `TestIdleChannelGroupCopiesNoRouteWithoutARecentOutcome` fails without the fix.

**Cost.** If the shared group has been idle for longer, the channel detects a failure by itself, as it did before 90436ee. A hub that fails within that round trip is still copied,
and the channel then fails over like an active one.

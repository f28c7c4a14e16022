# A group on a slow detour tested only its preferred path

**Found by** a model tester, by reading ea271bc.

**Symptom.** With the preferred hub dead for good and the second one down for a while, traffic stayed on an optimistic link after the second had
returned.

**Cause.** The detour itself works, so nothing timed out, and only the preferred path was tested.

**Fix.** Under rules version 3, each test from a much slower path also takes one other fast path, in turn. Its acknowledgement moves the group and
resends its messages.

**Test.** `TestSlowDetourEndsWhenAnyFastPathReturns`.

**Cost.** One more packet and one route search per test, only on such a detour.

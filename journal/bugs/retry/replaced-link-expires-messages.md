# Messages of a link that was replaced before its removal expired

**Found by** a model tester (message delivery), in the fixes of failover.

**Symptom.** After `link add` and then `link remove`, 10 of 10 messages expired. The reverse order worked.

**Cause.** The addition changed the group's path without a resend, so the removal no longer concerned that path.

**Fix.** A group remembers the paths that revisions replaced while they carry its messages, and resends when one is removed or paused.

**Test.** `TestMessagesOfAReplacedLinkAreResentAtItsRemoval`.

**Cost.** One entry per group and such revision.

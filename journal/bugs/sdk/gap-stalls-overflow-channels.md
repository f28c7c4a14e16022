# A gap in one channel expired a client's other channels

**Found by** a model tester (record against promises), also on ea271bc.

**Symptom.** One message waited for a predecessor that was pinned to a dead hub. About 11,600 messages of 200 other channels failed.

**Cause, fix and cost.** As for a [slow predecessor](../retry/slow-predecessor-diverts-other-channels.md). Here the overflow group returned to the dead hub.

**Test.** `TestGapDelaysNoChannelOfTheOverflowGroup` fails without the fix.

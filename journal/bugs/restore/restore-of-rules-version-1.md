# A restore kept early messages of rules version 1, and closed its idle channels

**Found by** a model tester, by reading ea271bc.

**Symptom.** After a destination's restore, a stalled channel of rules version 1 stayed in its overview and quota for good. After a source's, every client channel from before the upgrade gave `channel_closed`.

**Cause.** The stream ends made only the waiting messages of later rules be checked again. And version 1 keeps the record of an idle channel, which the restore took for one with unsettled messages.

**Fix.** Under rules version 3, the stream ends close and drain the source's stalled channels of version 1. An idle record closes nothing; the owner must still reconcile.

**Tests.** `TestRestoreReleasesEarlyMessagesOfRulesVersion1`, `TestRestoreLeavesIdleChannelsOfRulesVersion1Open`.

**Cost.** None.

# Every restart added a log segment

**Found by** a model tester (replication and storage), on ea271bc.

**Symptom.** 60 restarts of an idle replica grew its log from 26 to 133 MiB.

**Cause.** A recovered segment was never appended to, because records may lie beyond a torn write. Compaction counts entries, not segments.

**Fix.** Every record starts with its segment's random salt. If the salt does not occur after the last valid record, nothing there can be taken for a record, and the log continues in that segment.

**Test.** `TestRestartsDoNotGrowTheLog`. The tests of power loss and of failed syncs are unchanged.

**Cost.** None. A start after a torn write still takes a new segment.

# A poll proved entries that no majority had written

**Found by** a model tester (log comparison), by reading.

**Symptom.** In a simulated group, three of five members had a block only in memory when a fourth polled them. All crashed, and the restore kept that
block, which was never committed.

**Cause.** A poll's answer has the last accepted entry, and `getProvenIndex` counted it as acknowledged.

**Fix.** While a member has unwritten entries, it answers with a new frame kind that adds its durable index. Only that index proves an entry.

**Rejected by reading.** Answering with the durable index alone: the floor needs a leader's unwritten entries, which its followers can commit.
Answering after the write: a stalled disk would block every poll.

**Test.** `TestPollProvesNoEntryThatAMajorityHasNotWritten`.

**Cost.** None. The answer of an earlier release still counts whole.

# A full link was reported as a partition

**Found by** a model tester (limits). With 4 Mbit/s per relayer and a burst of 8 MB, `health` said that the relayers were cut off from the replicas.

**Cause.** Only an answer to a ping counted, and it waited for over 2 s behind the batches.

**Fix.** Any frame counts, and so does a part of a large one. A cut in one direction is still found, by the process that receives nothing.

**Test.** `TestFullLinkIsNotReportedAsAPartition`. `TestPartitionedReplicas` has a cut in one direction.

**Cost.** One map lookup and one reading of the clock per received frame.

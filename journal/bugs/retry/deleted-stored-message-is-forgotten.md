# A destination deleted a stored message, and its source waited for it

**Found by.** Model testers (channels, keys): `revocation-strands-waiting-messages`, and the second half of `full-inbox-discards-deferred-ordered`.

**Symptom.** After a revocation or a full inbox, one channel resumed per round and the others expired. Leads with the same cause: the end of a grace period,
`policy set` and the quota of results deleted stored messages too; ordered messages settled 60 to 70 s after their execution when the hub with their
acknowledgement died; a second source's dropped messages waited 23 s after an inbox was emptied.

**Cause.** A stored message has no timeout at its source. `resumeWaiting` deleted one without a notice. The source inferred the state of all from one sample
per round, and the sample's own successor counted as progress of the others.

**Options.**

- Do not count the sample's successors. One message that still waits, and is the oldest, again hides all others for 16 rounds. Rejected.
- Resend a quarter of the stored messages per round. That repeats up to 64 MiB of payload for nothing, and at the base rate of 250/s it takes 8 minutes to find
  one forgotten message among 120,000. Rejected.
- Ask. Chosen.

**Fix.** Under rules version 5, `storeOrDrop` is the only way out for an undecided message, and it sends a notice in each case. Once per round trip the
source names its stored messages in a storage query, and resends those that the destination does not hold (`retry/storage_query.go`). That covers lost
notices, lost outcomes and a restore alike. The oldest dropped message is resent at the same interval. The rounds stay, because their sample has a timeout
and so finds a path that has died.

**Test.** `stored_recovery_test.go`: revocation, lost notices, grace period, policy, dead hub and a second source each fail under rules version 4.
The scripts pass: all 60 messages 2 s after the resumption, and all 120,000.

**Cost.** A packet kind and a notice. While messages wait, about a byte for each per round trip, and one attempt per round trip while any is dropped.

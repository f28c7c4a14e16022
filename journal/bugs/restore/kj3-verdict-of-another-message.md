# A sender got the verdict of a later message with its ID

**Found by** a model review, and shown by a model tester (restore), on ea271bc.

**Symptom.** After a rollback that no witness saw and 20,000 further messages, the client of a lost send got `executed`.

**Cause.** With both digests pruned, the SDK took the source's verdict unless the source had been restored.

**Rejected.** Failing whenever a remembered digest cannot be confirmed: every ordinary status of an old message would fail.

**Fix.** Under rules version 3 a stream records the first sequence after each of its last 16 restarts of a majority, and the source reports how long ago it can have saved a message at most.
Both SDKs answer `outcome_unknown` if their send was confirmed before that. They compare durations, so the client's wall clock does not matter.

**Tests.** `TestSourceTellsThatItSavedAReusedIDAfterItsRestart`, `TestSendDoesNotGetTheVerdictOfALaterMessageWithItsID`, and for TypeScript `TestStatusAcrossRestores`.

**Limits.** A request by ID alone is about the source's current message. A message that is older than the stream's last 16 restarts has no bound.

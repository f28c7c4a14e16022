# An expired proposal stayed `voting` on an idle ledger

**Found by** a model tester, on ea271bc.

**Symptom.** Hours after the end of its voting period, the query of a proposal answered `voting`, although every vote would be refused.

**Cause.** A query sees the time of the last final block, and an idle ledger closes none.

**Fix.** Governance 3 calls the new `Context.RequestBlock` with the end of the period. Giving queries the replica's clock was rejected: a vote in a block that is not final yet could pass a proposal that was reported as rejected.

**Not fixed.** A proposal that version 1 or 2 has made requested no block. It reads `voting` until the ledger's next one
(`TestKnownIssueExpiredProposalOfVersion2ReadsVoting`). Those versions must replay unchanged, and a migration cannot request a block. A late vote is refused all the same.

**Tests.** `TestExpiredProposalIsRejectedOnAnIdleLedger`.

**Cost.** One block per proposal. A type that implements `app.Context` without embedding one needs the method.

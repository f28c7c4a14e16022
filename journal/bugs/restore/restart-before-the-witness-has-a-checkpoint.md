# A rolled-back ledger served although a neighbour had accepted a lost batch

**Found by** a model developer, on real processes, while checking [the restore after a start](start-before-restore-keeps-uncommitted-block.md).

**Symptom.** A lender restarted from backups within a second of its lost blocks. It served, and granted a loan whose refund its neighbour had made from one of those blocks.

**Causes.** A witness showed only the checkpoints that relayers give it once a second. Its leader also answered without knowing that it still led, and before it had read its pending blocks.

**Fix.** A witness retains the newest statement per link and kind of transaction: the checkpoint of a delivery or a claim, a cursor, an outbox start, and stream ends. The leader does so at admission, and the state under rules version 3.
A restarted ledger waits while one of them needs a block that it lacks. A leader answers after its scan of the pending blocks and one Raft round, without waiting for finality.

A forged statement delays a restart until the operator skips the witness, and the link's later traffic replaces it.
One with the height and the time of a real block is ignored.

**A failed attempt.** A light client's evidence is a certificate, so the first version made it a proof of the rollback. In the simulator, a hub's rewritten batch then stopped that hub at its next leader change.

**Tests.** Those in `internal/virtualnet/accepted_statement_test.go` that require a wait fail without the fix. On real processes, 3 of 12 runs granted the loan before the fix, and 0 of 18 after it, 6 of them with a committee.
The simulator's exemptions now end at the height of a witness's last delivery or true claim. They do not count cursors. 1,000 seeds pass.
Its rollbacks lose several seconds, so a witness nearly always has a checkpoint: with the statements omitted, five minutes of seeds found no failure.

**Cost.** One Raft round on the witness per answer. One dishonest proposer can make a majority's restart need the operator: its claim above the head looks like that of a lost block.
The simulated operator has that remedy, and used it 109 times in 1,000 seeds.

Later fixes cover [a batch that the ledger learns of when it serves](lost-batch-after-service.md) and [revoked keys](revocation-hides-a-lost-batch.md).

**A changed test.** `TestOneOfTwoHistoriesWithTheSameTermsIsSetAside` assumed the winner of an election, and failed in 18 of 60 cases with 30 seeds before this change. It now forces that winner, and passes those seeds with the same assertion.
That change has had no second reader.

**Another changed test.** A skipped witness that returned with statements alone did not stop the ledger at first.
`TestSourceRestoredFromOneBackupReportsNoFalseExecution` timed out once in CI, probably for that reason: it stopped the network within a second of the lost block. That failure was not reproduced.
For a while the test waited until the witness had stored a lost checkpoint. [A review](../../reviews/changed-tests-rules-3.md) removed that wait, because a lost batch now stops the ledger too.

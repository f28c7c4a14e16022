# Key sets outgrew the size limit of a revision

**Found by** a model tester (operator tools), by reading ea271bc.

**Symptom.** Once the key sets together exceeded 1 MiB, their joint rotation failed with a decoding error. So did `registry resume`, which activates all staged epochs in
one revision.

**Cause.** A revision has every epoch of each key set that it changes.

**Fix.** Rotations and activations take several revisions when the key sets exceed 512 KiB. A revocation stays one revision, because an interruption must not leave
dependent signers valid; if it is too large, the error says to name fewer key sets.

**Not fixed.** One key set of 4 members fills a revision at about 3,250 epochs, and a larger one sooner. Sending only changed epochs needs a new revision format, which
ledgers and verifiers of ea271bc would refuse. Loading the registry also still checks every old key once per revision.

**Tests.** `TestRotationOfLargeKeySetsTakesSeveralRevisions`, `TestKnownIssueKeySetOutgrowsARevision`.

**Cost.** None below 512 KiB.

# The tests of the leads about plain use and ordinary faults

Model testers and a model's design review of ea271bc found these by reading. This table was made by reading the tests and their journal files; only the last row's test is new.

| Lead | Test |
|---|---|
| L1: a foreign directory is erased | `TestForeignDirectoryIsRefusedAndUnchanged` |
| L1 and F2: a missing or damaged MANIFEST erases an intact generation | `TestGenerationOutlivesItsManifest` |
| L1: a backup that is copied over a directory deletes its newer generation | `TestBackupCopiedOverDirectoryKeepsNewerGeneration` |
| F2: `replica replace` deletes the disk before its revision is committed | `TestInterruptedReplacementIsDiscardedWithoutAQuorum`, `TestInterruptedReplacementResumes` |
| L2: a forced recovery ignores an intact member that starts late | `TestForcedRecoveryWaitsForDiskThatMayHaveOnlyCopy` |
| L4: the operator's directory starts a second copy, or has initial data for a backup | `TestOperatorDirectoryRunsNoBundledProcess` |
| L5: `Call` reads its input after it returns | `TestCallDoesNotReadItsInputAfterItReturns` |
| L5: a TypeScript batch overtakes an unknown fate | "an ordered message does not overtake one of unknown fate", in `TestClientOnDemoNetwork` |
| L6: the JSON API ignores a misspelled key | `TestJSONRequestWithAnUnknownKeyIsRefused` |
| L6: TypeScript accepts a lone surrogate, or a key inside the message | "input that would be changed or ignored is refused by name", in `TestClientOnDemoNetwork` |
| L6: a JSON proof with `\ud800` verifies | The cases with that text in proofjson/proofjson_test.go and sdk/typescript/test/vectors.test.ts |
| L7: `Submit` formats IDs with an old registry | `TestSubmitNamesALedgerThatWasAddedAfterTheAdmission` |
| F4: keyed ordered sends reorder after a timeout | `TestOrderedMessageDoesNotOvertakeAnUnknownFate` |
| F4: a refused repeat says nothing of the first try | `TestRefusedRepeatOfAnUnknownFateHasAnUnknownFate`, `TestKeyedRepeatIgnoresALoweredPayloadLimit` |
| F4: `call` returns a bare error of its output | `checkOutputErrors` in `TestCommands`. A [closed pipe](../bugs/sdk/closed-pipe-hides-saved-write.md) was a gap |
| L8: `deadline_too_short` drops the repeat of an expired release | `TestExpiredReleaseIsRepeatedOverASlowPath`. Before, only the first release had a test over a slow path |

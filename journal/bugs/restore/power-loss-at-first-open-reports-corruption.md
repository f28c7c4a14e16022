# A power loss during a directory's first opening left a log that was reported as corrupt

**Found by** CI's race stage: `TestPowerLossBeforeEveryWrite` failed with `00000001.generation/log: a segment is missing`. Without `-race`, on 32 busy cores, it failed in 2 of 388 runs.

**Cause.** The first diagnosis, that the manifest named the generation too early, was wrong. The manifest was still the initial one, so `findGeneration` judged the generation by its contents.
`isBlank` takes an unreadable log with one short file for the remains of an interrupted `wal.Create`, and one with several files for a damaged log.
Since a synced record fills its page, the first record takes 4 KiB. That is over a quarter of the test's segments of 8 KiB, so `Create` started to prepare a second file in the background.
If that file was durable before the first record, the image had two empty files. The product's segments have at least 512 KiB, so a replica could not reach this.

**Options.** `isBlank` could ignore empty files. It would then also take a log of several zeroed segments for a new one, so I kept it strict.

**Fix.** Only a record with entries prepares the next segment, so a new log has one file at any segment size. It costs nothing: a log that grows has entries.

**Test.** `TestNewLogHasOneFileWhateverItsSegmentSize` fails without the fix in every run. `TestPowerLossBeforeEveryWrite` is unchanged, and passed 1,200 runs on busy cores.

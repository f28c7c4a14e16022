# At twice a disk's capacity the limit started late, again and again

**Found by** a model tester (limits), with 260 messages/s of 8 KiB towards disks that carry about 120/s.

**Symptom.** The first refusal came in second 5 or 19, and accepted messages waited 11 to 32 s.

**Cause.** A saturated disk commits in ever longer bursts. The hints between them were ignored as blocked, and the others formed a sawtooth that the test for growth rejected. A limit also ended 3 s after its queue, and its restart was as late.

**Fix.** [One rule](../../decisions/one-limit-rule.md) starts a limit, at a blocked hint too, and a limit outlasts its queue by 10 s. That page has the options and their numbers.
The first refusal now comes in second 2, and the worst second has a p99 of 4.9 to 6.0 s (four runs). That is the load from before the limit.

**Tests.** `TestSaturatedDiskIsLimitedInTime`, `TestLinkAndItsReceiverAreOneQueue`, `TestEarlierPeakDoesNotDelayALimit`.

**Cost.** The script executes about 4,500 messages in 40 s, where the disks carry about 4,800.

# After an accepted step on a restored ledger, new TypeScript keys failed for up to 30 s

**Found by** a model tester (clocks and restore), on e63541c. It is a regression of [restore-undoes-accepted-clock-step.md](../clocks/restore-undoes-accepted-clock-step.md).

**Symptom.** After `ledger accept-clock`, over 50 consecutive keys that `getKeyTime` had dated failed with `rolled_back`.

**Cause.** The step moves the restore's date, and the client extrapolated a time sample from before the step until its next poll.

**Fix.** The client polls before it reports a key's `rolled_back`. The Go SDK already takes a sample from the write's stream.

**Test.** "the refusal of a key renews a time sample from before a forward step", in sdk/typescript/test/clock.ts, fails without the fix.

**Cost.** One poll for each such refusal. In both SDKs, the keys that are dated between the step and the first refusal or poll still fail.
To avoid that, a client whose clock is ahead would have to poll for every key. That was not built.

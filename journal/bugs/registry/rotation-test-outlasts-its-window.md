# The two rotations of `TestRegistryKeyRotationAndRevocation` outlasted the challenge window

**Found by** repeating the CI stages side by side on eight busy cores. It failed in one of the first four runs: "attempt 1 was decided -14.3s after the rotations".

**Cause.** The test requires that a message whose claim precedes two rotations of all keys is delivered after them, by its first attempt. Only the challenge window of 12 s held it back.
The logs have 15 s between the first rotation's last revision and the second's first. In between, the command starts and saves 24 keys, each with its own syncs. The audit was clean.

**Fix.** The test also halts the batches of the optimistic link until the rotations have ended. Claims and challenges pass a halt, and the window holds back the same batches,
so a run that takes less than 12 s is as before. The window and the assertions are unchanged.

With 30 s of sleep after the rotations, the old test failed with the same message, and the new one passed.

# A repeated flag dropped its earlier values

**Found by** a model tester, on d6840f4.

**Symptom.** `send --exclude hub1 --exclude hub2` went through `hub1`.

**Cause.** The flag was plain text, and pflag keeps the last value of any flag that is not a list.

**Fix.** `--exclude` and `--protocols` accumulate. Two different values of any flag that is not a list, or of one role in `--signers`, are a usage error.

**Tests.** `TestRepeatedListFlagsAccumulate`, `TestFlagWithTwoValuesIsAUsageErrorThatNamesIt`.

**Cost.** A wrapper can no longer override its own flag by appending it again. `scripts/scenarios.sh` did.

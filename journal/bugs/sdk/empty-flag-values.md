# An empty flag value counted as an absent flag

**Found by** a model tester (clients), on ea271bc.

**Symptom.** With unset shell variables, `--payload-file ""` sent an empty message, and a call with `--idempotency-key ""` ran twice.

**Cause.** The commands compared the value with the empty default.

**Fix.** The root command makes an empty value a usage error for every flag, except for a list of those where it has a meaning.

**Tests.** `TestEveryFlagRefusesAnEmptyValue`, `TestEmptyFlagIsAUsageErrorThatNamesIt`.

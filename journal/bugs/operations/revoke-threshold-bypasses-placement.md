# A revocation's threshold let one host stop a committee

**Found by** a model tester (the operator's tools).

**Symptom.** On four hosts, `profile revoke attestor-1 --threshold 6` exited 0. With one host down, a message then expired.

**Cause.** Of the two commands that set a threshold, only `profile rotate` called `checkThreshold`.

**Fix.** Both call it. A revocation that keeps its threshold is never refused for it.

**Not changed.** `health` reports `shared_host` only for validators.

**Test.** `TestRevocationRefusesAThresholdThatLetsAHostStopTheGroup`.

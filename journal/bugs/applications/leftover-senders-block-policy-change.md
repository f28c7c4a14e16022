# Allowed senders of an earlier release blocked other policy changes

**Found by** a model tester (operator tools), as a lead from reading d6840f4.

**Symptom.** `policy set lending --max-hops 2` failed because of `allowed_senders`.

**Cause.** The new check covered the whole record.

**Fix.** It applies only if the command names senders. `policy list` still warns about the old ones.

**Tests.** `TestPolicyChangeAcceptsTheSendersOfAnEarlierRelease`.

**Cost.** None.

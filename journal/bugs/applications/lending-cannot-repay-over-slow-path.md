# A loan over a path with a floor above 24 hours could not be closed

**Found by.** A model tester (clients and applications).

**Symptom.** `repay`, `liquidate` and a remote `vote` failed with `deadline_too_short`, and ignored `timeout_ms`. By reading, the repeat of an expired
release was dropped for the same reason.

**Cause.** Those sends always had the default timeout.

**Fix.** They take `timeout_ms`. A release without one gets 30 days if the default is too short, and so does each repeat.

**Test.** `TestLoanOverASlowPathCanBeClosed`, `TestVoteTakesATimeoutForASlowPath`.

**Cost.** New application versions.

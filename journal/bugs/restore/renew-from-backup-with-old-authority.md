# A backup with the old authority issued certificates that no host could load

**Found by** a model tester (operator tools), on d6840f4.

**Symptom.** `certificate renew` and `bundle` exited 0 in a backup from before `rotate-authority`. The copied certificates kept the host from
starting.

**Cause.** The authority was compared only with the directory's own manifest, and failed handshakes counted as unreachable ledgers.

**Fix.** If no ledger answers, both commands read the replicas' certificates, and refuse if one is from another authority. One that is older than the
directory's authority does not count: a host that restarts with its old bundle must not keep the new one from being written.

**Not fixed.** While no replica listens, nothing that the backup can reach differs from a network with its authority. The commands must work then,
because expired certificates keep every process from starting.

**Tests.** `TestBackupWithAReplacedAuthorityIssuesNothing`, `TestKnownIssueBackupOfAStoppedNetworkUsesTheOldAuthority`.

**Cost.** Up to 2 s more while every ledger is silent. A newer network with the same names on the same addresses causes the refusal too.

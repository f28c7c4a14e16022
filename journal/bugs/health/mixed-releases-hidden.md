# Other causes hid `mixed_releases`

**Found by** a model tester (the operator's tools), in three finds and two leads.

**Symptom.** After a restore during the upgrade from ea271bc, `health` blamed a lost member, advised `up` for a replica that could never recover, or
advised a second restore that ea271bc could not install either. `registry activate-rules` accepted agents of ea271bc, and `health` did not name them.

**Cause.** Only a ledger that served no reads was checked, after all outages, and only if an upgraded replica waited. A forced replica with a silent
peer reported a wait for that peer, not for the truncation. Nothing checked agents.

**Fix.** The check precedes outages, recoveries and rollbacks, and also covers a ledger that serves and any process that lacks the registry's rules.
Its commands are split by host, since a host refuses the names of others. `activate-rules` refuses while an agent answers with ea271bc. `ledger
restore` still activates the rules, because a restore under the earlier ones can run a transaction twice.

**Refuted.** A restored ledger with intact disks that starts with ea271bc serves its old incarnation, and its sends stay pending. They are not lost:
after its upgrade, all three executed once, in each of three runs (SIGTERM, SIGKILL, one replica at a time).

**Tests.** `TestMixedReleasesPrecedeRecoveriesAndLostMembers`, `TestReplicaWithoutTheActiveRulesPrecedesARollback`,
`TestAgentWithoutTheActiveRulesIsReported`, `TestForcedRestoreReportsTheWaitForATruncation`, `TestRulesAreNotActivatedBesideAgentsOfAnEarlierRelease`.

**Cost.** `activate-rules` probes every agent, for up to 2 s.

# `registry resume` committed a handover to a key that it lacked

**Found by** a model tester (the operator's tools). A regression of [the announcements](../consensus/fork-before-finality.md).

**Symptom.** `registry rotate-operator` died after its announcement, with its directory. `registry resume --sequencer b` in a backup committed the
rotation, and no change was possible afterwards.

**Cause.** `resume` committed any announced revision, without the keys and checks of its command.

**Fix.** Only the directory that has a proposal commits it. An announcement has the revision's digest and an operator's signature, but not the revision, so
neither another copy nor a stolen replica can submit it. If the sequencer and that directory are lost, `--ignore-proposals` keeps every change possible.

A second path was found by reading: a conflict discarded a rotation that its sequencer had already received, after which the next command deletes the new key
as unused. A conflict now keeps a proposal that was sent.

**Rejected by argument.** Checking the keys before an adoption leaves no way forward when they are missing, and each kind of revision would need its own checks.

**Tests.** `TestResumeCommitsNoProposalOfAnotherCopy`, `TestConflictDiscardsNoProposalThatWasSent`, `TestPendingProposalCanBeIgnoredForARevocation`.

**Cost.** One flag. If it is used and the sequencer returns with the revision, the registry forks, as in ea271bc.

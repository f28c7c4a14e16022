# `up` silently skipped a replaced replica of its own host

**Found by** a model tester (the operator's tools), as a lead.

**Symptom.** On a host with `processes/` from before a `replica replace`, `up --host` exited 0 without that replica. The restore procedure named only
`revisions/`.

**Cause.** The selection drops every process that may not run from the directory, which is right for those of other hosts.

**Fix.** `up` starts the others, and then fails with the replica's name and the bundle to install, unless the replica runs from another directory. The
procedure names `processes/` too.

**Test.** `TestUpFailsIfItsHostLacksTheKeysOfAReplacement`.

**Cost.** None.

**A gap of that fix**, found by a model tester (the operator's tools). If the host was down during the replacement, its first `up` still exited 0, because it checked the
registry from before its processes had fetched the revision. It now reloads it: `TestFirstUpFailsIfAReplicaHasMovedToItsStoppedHost`.

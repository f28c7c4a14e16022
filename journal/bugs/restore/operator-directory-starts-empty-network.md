# The operator's directory started second copies of the hosts' processes

**Found by** a model tester (several hosts), on ea271bc.

**Symptom.** With the hosts stopped, `up` in the operator's directory started an empty network with the real keys, and confirmed a second
`a/b/inbox/1`. `down REPLICA` there exited 0, so the manual's backup copied initial data. `ps` listed running processes as stopped.

**Cause.** Having a process's keys counted as being its host, and `init` left initial data for every replica.

**Fix.** `netdir.Residency` decides for `up`, `down`, `restart`, `run` and `ps`. A host's processes may run from the operator's directory until the
host's first bundle, which takes the initial marks away, and afterwards only if they have run there. A directory of ea271bc has no record, so its
hosts count as bundled unless they have run from it.

A first version treated a bundled `local` host like any other. `replica replace` then no longer started the replacement on one machine, as the manual
promises, so added and replaced local processes stay resident.

**Tests.** `TestOperatorDirectoryRunsNoBundledProcess`.

**Cost.** After `bundle --host NAME`, a host that has never run from the operator's directory must run from that bundle.

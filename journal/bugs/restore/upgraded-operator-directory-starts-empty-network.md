# After an upgrade, the operator's directory still started an empty network

**Found by** a model tester (operator tools), on d6840f4.

**Symptom.** A single machine ran from a bundle of ea271bc. With that stopped, `up` in the operator's directory started on the initial disks, and
confirmed a second `a/c/inbox/1`.

**Cause.** ea271bc recorded no bundles, and the host `local` counted as unbundled without a record. Also, one process that `link add` had started from
the operator's directory made the whole host count as running from there.

**Fix.** Without a record, `local` counts as bundled if the directory has initial disks that no replica has opened. Added and replaced local processes
no longer count for their host. The suggested test of `started-ledgers` would miss a directory in which no registry command has run, and could refuse
a restored backup.

**Tests.** `TestOperatorDirectoryOfAnEarlierReleaseStartsNoInitialDisk`, `TestAddedProcessesDoNotMakeABundledMachineResident`.

**Cost.** A network that an earlier release created, and that has never started, needs a new `init` or `bundle --host local --initial`.
The refusal at first pointed only to a bundle, which such a network lacks, as a model tester noted. It now names that command, and the first test checks it.

# `profile rotate` stopped a single machine that ran from a bundle

**Found by** a model tester (operator tools), on d6840f4.

**Symptom.** The command activated an epoch whose keys were only in the operator's directory, and the ledger signed nothing.

**Cause.** It took the host `local` to read its keys from the operator's directory.

**Fix.** Once `local` has a bundle, its processes count as another host's, unless they have run from the operator's directory. A directory of an earlier release has no
record of its bundles, so `profile rotate` also asks the running members for their keys before it activates.

**Tests.** `TestRotationWaitsForTheBundleOfASingleMachine`.

**Cost.** The question takes up to 4 s while a process is silent.

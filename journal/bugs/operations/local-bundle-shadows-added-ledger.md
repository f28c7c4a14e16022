# A single machine's bundle started empty copies of an added ledger

**Found by** a model tester (operator's tools), on 428c1a6 and ea271bc.

**Symptom.** After `ledger add`, a key rotation and a reboot, the bundle started four empty replicas on the added ledger's ports, and no ledger served.

**Cause.** Without a hosts file, a change starts added and replaced processes from the operator's directory. Later bundles had their keys too.

**Fix.** The later bundles of such a machine omit those processes, also from the systemd target, and say so.

**Rejected.** Sending additions through the bundle would not help a ledger whose disks are in the operator's directory already.

**Limits.** Keys that an earlier bundle has installed stay until they are deleted by hand.

**Tests.** `TestSingleMachineBundleOmitsProcessesOfTheOperatorDirectory`.

**Cost.** After a reboot, such a machine needs `up` in both directories.

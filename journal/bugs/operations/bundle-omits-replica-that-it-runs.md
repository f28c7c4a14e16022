# Later bundles omitted a replica that ran from the bundle

**Found by** a model tester (operator's tools). A regression of 2d6d881.

**Symptom.** On a machine that was rebuilt from a backup and a bundle, a key rotation could not end, because the next bundle lacked a replaced replica.

**Cause.** `bundle` assumed that every added or replaced process of host `local` runs from the operator's directory.

**Fix.** It omits such a process only if it has run from that directory.

**Not fixed.** By the code, a rotation on such a machine does not wait for a bundle if all its members were added processes. This was not reproduced.

**Test.** `TestBundlesOfARestoredOperatorDirectoryIncludeAReplacedReplica`.

**Cost.** A bundle that is written before an added process first starts includes it, as on ea271bc.

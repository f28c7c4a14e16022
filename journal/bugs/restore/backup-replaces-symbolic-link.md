# A backup replaced a symbolic link, and left its target stale

**Found by** a model tester (restore). The command exited 0, the link became a local file, and the linked backup on another volume kept its old state.

**Cause.** The check of the output followed the link, and the rename did not.

**Fix.** The command resolves the link first, and writes beside its target. It refuses a link without a target, because creating that could hide a volume that is not mounted.

**Test.** `TestBackupReplacesTheTargetOfASymbolicLink`.

# A power loss emptied a bundle that was written or started

**Found by** a model tester (storage). `bundle` exited 0, and its output was gone after a power loss. A host confirmed sends from a bundle that `cp` had just written;
after a power loss its manifest was empty, and it could not start.

**Cause.** `bundle` synced neither its rename nor, for all hosts but the first, the public files. A start synced the data directory, and not the files without which that is useless.

**Fix.** `bundle` syncs the tree, renames it and syncs its parent. Each process syncs the manifest, the revisions and its own keys before it starts.
Both cases failed on an ext4 volume that was shut down without a flush, and pass now.

**Tests.** `TestPublishedBundleSurvivesAPowerLoss`, `TestCopiedBundleSurvivesAPowerLossAfterAStart`.

**Cost.** One sync for each revision, in each bundle and at each start. Keys that are copied to a running process are synced only at its next start.

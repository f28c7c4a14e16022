# A start deleted an intact generation that the manifest did not name

**Found by** a model tester (replication and storage), on ea271bc. The design review added the missing and the damaged manifest.

**Symptom.** The first bundle was copied over a host a second time. That replaced only each `MANIFEST`. The next start deleted every log and state, and the
ledgers began at height 0. A missing or damaged manifest erased an intact or a foreign generation too, and a backup that was copied over a surviving directory
deleted its newer generation.

**Cause.** `Open` took every generation that the manifest did not name for the remains of a crash.

**Fix.** The contents decide. Without a usable manifest, `Open` continues from the newest generation that is not blank, without the genesis mark, after the owner's
check that format 1 already had. That is safe because the recovery rule treats every disk as possibly old. Other generations are renamed, and kept for good if their
log is ahead. Only blank ones and snapshots that were never installed are deleted. A directory with data set aside is no genesis.

Refusing the directory was the other option. It would have stopped every host that got such a bundle, with nothing that could write the right manifest.

Pebble takes a damaged record of its own manifest for a torn write, and deleted the tables of later commits before the log's base exposed the damage. The state is now
checked read-only first.

**Tests.** `TestGenerationOutlivesItsManifest`, `TestBackupCopiedOverDirectoryKeepsNewerGeneration`, `TestDamagedDatabaseManifestDeletesNoFile`.
`TestMissingFilesAreCorruption` no longer expects a missing manifest to be corruption.

**Cost.** Each start opens Pebble twice. The disk format is unchanged.

package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/internal/storage/diskfile"
	"github.com/fallowmere/hopgate/internal/storage/storagetest"
	"github.com/fallowmere/hopgate/ir"
)

var (
	ownIdentity       = storage.Identity{Network: ir.Hash{1}, Ledger: 1, Replica: "a-r1"}
	foreignIdentities = []storage.Identity{
		{Network: ir.Hash{2}, Ledger: 1, Replica: "a-r1"},
		{Network: ir.Hash{1}, Ledger: 2, Replica: "a-r1"},
		{Network: ir.Hash{1}, Ledger: 1, Replica: "a-r2"},
	}
)

// describeFiles returns the path and the checksum of every file below directory.
func describeFiles(t *testing.T, directory string) string {
	t.Helper()
	var text strings.Builder
	requireNoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		contents, err := os.ReadFile(path)
		fmt.Fprintln(&text, path, diskfile.ComputeChecksum(contents))
		return err
	}))
	return text.String()
}

// writeUnnamedDirectory returns a directory of unnamedDiskVersion and the description of its contents.
func writeUnnamedDirectory(t *testing.T, steps []historyStep) (directory, description string) {
	t.Helper()
	directory = t.TempDir()
	requireNoError(t, Format(directory, storage.Identity{}))
	disk, err := Open(directory, Options{})
	requireNoError(t, err)
	requireNoError(t, disk.ClearGenesis())
	_, err = runSteps(disk, steps)
	description = describeDisk(disk)
	requireNoError(t, errors.Join(err, disk.Close()))
	encoded := diskfile.AppendChecksum(append([]byte(manifestMagic), unnamedDiskVersion, 0, 1), 0)
	requireNoError(t, os.WriteFile(filepath.Join(directory, manifestName), encoded, 0o600))
	return directory, description
}

// The bundles of releases 2c549c8 and ea271bc have such a disk.
func TestInitialDiskOfAnEarlierReleaseIsACopy(t *testing.T) {
	for _, test := range []struct {
		manifest     []byte
		hasData      bool
		expectedCopy bool
	}{
		{manifest: []byte{unnamedDiskVersion, 1, 0}, expectedCopy: true},
		{manifest: (&storage.Identity{}).Append([]byte{2, 1, 0}), expectedCopy: true},
		{manifest: []byte{unnamedDiskVersion, 1, 0}, hasData: true},
		{manifest: (&storage.Identity{}).Append([]byte{diskVersion, 1, 0})},
	} {
		directory := t.TempDir()
		if test.hasData { // The bundle was copied over the data.
			directory, _ = writeUnnamedDirectory(t, makeRounds(1))
		}
		encoded := diskfile.AppendChecksum(append([]byte(manifestMagic), test.manifest...), 0)
		requireNoError(t, os.WriteFile(filepath.Join(directory, manifestName), encoded, 0o600))
		for range 2 {
			disk, err := Open(directory, Options{})
			requireNoError(t, err)
			requireEqual(t, fmt.Sprintf("IsCopy for %+v", test), disk.IsCopy(), test.expectedCopy)
			requireNoError(t, disk.Close())
		}
	}
}

func TestForeignDirectoryIsRefusedAndUnchanged(t *testing.T) {
	t.Parallel()
	directory, memory := t.TempDir(), storagetest.NewMemoryDisk(true)
	requireNoError(t, errors.Join(Format(directory, ownIdentity), memory.CheckOwner(ownIdentity)))
	requireRefusals := func() {
		t.Helper()
		expected := describeFiles(t, directory)
		for _, identity := range foreignIdentities {
			_, err := Open(directory, Options{Identity: identity})
			for _, err := range []error{err, Erase(directory, identity), memory.Clone().CheckOwner(identity)} {
				if !errors.Is(err, storage.ErrForeign) || errors.Is(err, storage.ErrCorrupt) {
					t.Fatalf("%s: error %v, expected one that wraps only storage.ErrForeign", identity, err)
				}
			}
		}
		requireEqual(t, "files after the refusals", describeFiles(t, directory), expected)
	}
	requireRefusals()
	installOwnSnapshot := func(disk storage.Disk) error { return installSnapshot(disk, readSnapshot(t, disk)) }
	for _, steps := range [][]historyStep{makeRounds(1), {{run: installOwnSnapshot}}, {{run: storage.Disk.Reset}}} {
		disk, err := Open(directory, Options{Identity: ownIdentity})
		requireNoError(t, err)
		for _, disk := range []storage.Disk{disk, memory} {
			_, err = runSteps(disk, steps)
			requireNoError(t, errors.Join(err, disk.Close()))
		}
		requireRefusals()
	}
	requireNoError(t, Erase(directory, ownIdentity))
	requireRefusals()
}

func TestSnapshotOfAnotherLedgerIsRefused(t *testing.T) {
	t.Parallel()
	source := storagetest.NewMemoryDisk(false)
	_, err := runSteps(source, makeRounds(1))
	requireNoError(t, errors.Join(err, source.CheckOwner(ownIdentity)))
	for _, identity := range foreignIdentities {
		memory := storagetest.NewMemoryDisk(false)
		file, err := Open(testDirectory, Options{Identity: identity, fs: vfs.NewMem()})
		requireNoError(t, errors.Join(err, memory.CheckOwner(identity)))
		isPeer := identity.Replica != ownIdentity.Replica
		for _, disk := range []storage.Disk{file, memory} {
			err := installSnapshot(disk, readSnapshot(t, source))
			requireEqual(t, "refusal by "+identity.String(), errors.Is(err, storage.ErrForeign), !isPeer)
			requireEqual(t, "install by "+identity.String(), disk.State().GetPosition().Index > 0, isPeer)
			requireNoError(t, disk.Close())
		}
	}
}

func TestUnnamedDirectoryIsAdoptedOnlyAfterItsCheck(t *testing.T) {
	t.Parallel()
	directory, description := writeUnnamedDirectory(t, makeRounds(2))
	files := describeFiles(t, directory)
	_, err := Open(directory, Options{CheckUnnamed: func(_ storage.Log, state storage.State) (bool, error) {
		state.Set([]byte("key"), []byte(describeState(state)))
		return false, storage.ErrForeign
	}})
	requireEqual(t, "refusal", errors.Is(err, storage.ErrForeign), true)
	requireEqual(t, "files after the refusal", describeFiles(t, directory), files)

	keepLog := func(storage.Log, storage.State) (bool, error) { return true, nil }
	disk, err := Open(directory, Options{Identity: ownIdentity, CheckUnnamed: keepLog})
	requireNoError(t, err)
	requireEqual(t, "adopted disk", describeDisk(disk), description)
	requireNoError(t, disk.Close())
	_, err = Open(directory, Options{Identity: foreignIdentities[0], CheckUnnamed: keepLog})
	requireEqual(t, "refusal after the adoption", errors.Is(err, storage.ErrForeign), true)
}

func TestUnnamedDirectoryKeepsItsTermWithoutItsLog(t *testing.T) {
	t.Parallel()
	directory, _ := writeUnnamedDirectory(t, []historyStep{makeAppendStep(7, true)})
	disk, err := Open(
		directory,
		Options{CheckUnnamed: func(storage.Log, storage.State) (bool, error) { return false, nil }},
	)
	requireNoError(t, err)
	requireEqual(t, "hard state", disk.Log().GetHardState(), storage.HardState{Term: 7})
	requireEqual(t, "last index", disk.Log().GetLastIndex(), 0)
	requireNoError(t, disk.Close())
}

func TestOpenRaisesTheVersionBeforeTheFirstAppend(t *testing.T) {
	t.Parallel()
	directory, expected := writeUnnamedDirectory(t, makeRounds(1))
	requireNoError(t, writeManifest(vfs.Default, directory, manifest{version: 2, generation: 1, identity: &ownIdentity}))
	disk, err := Open(directory, Options{Identity: ownIdentity})
	requireNoError(t, err)
	defer disk.Close()
	stored, err := readManifest(vfs.Default, directory)
	requireNoError(t, err)
	requireEqual(t, "version", stored.version, 3)
	requireEqual(t, "contents", describeDisk(disk), expected)
}

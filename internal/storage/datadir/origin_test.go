package datadir

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fallowmere/hopgate/internal/storage"
)

// originFixture has the directory "data" in root, and runs shell commands in root.
type originFixture struct {
	t    *testing.T
	root string
}

func newOriginFixture(t *testing.T) originFixture {
	f := originFixture{t: t, root: t.TempDir()}
	requireEqual(t, "IsCopy of a new directory", f.checkIsCopy(), false)
	return f
}

func (f originFixture) runShell(script string) {
	f.t.Helper()
	command := exec.CommandContext(f.t.Context(), "sh", "-ec", script)
	command.Dir = f.root
	if output, err := command.CombinedOutput(); err != nil {
		f.t.Fatalf("%s: %v: %s", script, err, output)
	}
}

func (f originFixture) openDisk(options Options) storage.Disk {
	f.t.Helper()
	disk, err := Open(filepath.Join(f.root, "data"), options)
	requireNoError(f.t, err)
	return disk
}

// checkIsCopy opens and closes the directory.
func (f originFixture) checkIsCopy() bool {
	f.t.Helper()
	disk := f.openDisk(Options{})
	defer func() { requireNoError(f.t, disk.Close()) }()
	return disk.IsCopy()
}

func TestRestoredBackupIsACopyUntilClearCopy(t *testing.T) {
	for name, scripts := range map[string]struct{ backUp, restore string }{
		"copy after deletion": {"cp -a data backup", "rm -r data; cp -a backup data"},
		"copy in place":       {"cp -a data backup", "cat backup/ORIGIN > data/ORIGIN"},
		"renamed copy":        {"cp -a data backup", "rm -r data; mv backup data"},
		"tar":                 {"tar cf backup.tar data", "rm -r data; tar xf backup.tar"},
		"hard link":           {"ln data/ORIGIN backup", "ln -f backup data/ORIGIN"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newOriginFixture(t)
			f.runShell(scripts.backUp)
			requireEqual(t, "IsCopy after the backup", f.checkIsCopy(), false)
			f.runShell(scripts.restore)
			requireEqual(t, "IsCopy after the restore", f.checkIsCopy(), true)
			disk := f.openDisk(Options{})
			requireEqual(t, "IsCopy at the second start", disk.IsCopy(), true)
			requireNoError(t, disk.ClearCopy())
			requireNoError(t, disk.Close())
			requireEqual(t, "IsCopy after ClearCopy", f.checkIsCopy(), false)
		})
	}
}

func TestOriginalStaysOne(t *testing.T) {
	for name, script := range map[string]string{
		"chmod and chown":         `chmod -R g+w data; chown -R "$(id -u):$(id -g)" data`,
		"touch":                   "touch data/*",
		"rename":                  "mkdir other; mv data other; mv other/data .",
		"hard link":               "ln data/ORIGIN backup",
		"interrupted replacement": "echo 1 > data/ORIGIN.tmp",
		"earlier release":         "rm data/ORIGIN",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newOriginFixture(t)
			f.runShell(script)
			requireEqual(t, "IsCopy", f.checkIsCopy(), false)
			requireEqual(t, "IsCopy at the second start", f.checkIsCopy(), false)
		})
	}
}

// rsync skips a file whose size and modification time, in seconds, are those in the backup.
func TestOpenCommitAndCloseEachOutdateTheOriginFile(t *testing.T) {
	f := newOriginFixture(t)
	path := filepath.Join(f.root, "data", originName)
	var disk storage.Disk
	readSize := func() int64 {
		info, err := os.Stat(path)
		requireNoError(t, err)
		return info.Size()
	}
	sizes := []int64{readSize()}
	for _, step := range []struct {
		name string
		run  func()
	}{
		{"Open", func() { disk = f.openDisk(Options{}) }},
		{"a commit", func() { requireNoError(t, commitState(disk.State(), storage.Position{})) }},
		{"Close", func() { requireNoError(t, disk.Close()) }},
	} {
		before, err := os.ReadFile(path)
		requireNoError(t, err)
		step.run()
		after, err := os.ReadFile(path)
		requireNoError(t, err)
		requireEqual(t, "the content has changed by "+step.name, string(after) != string(before), true)
		requireEqual(t, "an earlier file has the size after "+step.name, slices.Contains(sizes, readSize()), false)
		sizes = append(sizes, readSize())
	}
}

func TestDeclaredCopyStaysOne(t *testing.T) {
	f := newOriginFixture(t)
	requireNoError(t, f.openDisk(Options{IsCopy: true}).Close())
	requireEqual(t, "IsCopy", f.checkIsCopy(), true)
}

func TestPowerLossKeepsAnOriginal(t *testing.T) {
	fs := vfs.NewCrashableMem()
	disk := openSmallDisk(t, fs)
	defer disk.Close()
	requireNoError(t, commitState(disk.State(), storage.Position{}))
	recovered := openSmallDisk(t, fs.CrashClone(vfs.CrashCloneCfg{}))
	defer recovered.Close()
	requireEqual(t, "IsCopy", recovered.IsCopy(), false)
}

func TestBackupThatReplacesAnOpenDirectoryIsACopy(t *testing.T) {
	for name, script := range map[string]string{
		"copy after deletion": "rm -r data; cp -a backup data",
		"copy in place":       "cat backup/ORIGIN > data/ORIGIN",
		"renamed copy":        "mv data old; mv backup data",
		"copy of the same":    "mv data old; cp -a old data",
	} {
		for _, isCopy := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/isCopy=%t", name, isCopy), func(t *testing.T) {
				t.Parallel()
				f := newOriginFixture(t)
				f.runShell("cp -a data backup")
				disk := f.openDisk(Options{IsCopy: isCopy})
				f.runShell(script)
				err := disk.ClearCopy()
				if !isCopy {
					err = commitState(disk.State(), storage.Position{})
				}
				requireEqual(t, "the write fails with errReplaced", errors.Is(err, errReplaced), true)
				requireEqual(t, "Close fails with errReplaced", errors.Is(disk.Close(), errReplaced), true)
				requireEqual(t, "IsCopy", f.checkIsCopy(), true)
			})
		}
	}
}

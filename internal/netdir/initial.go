package netdir

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/fallowmere/hopgate/internal/atomicfile"
)

// startValidity is how long a bundle's initial mark, or a restore permit, lets a ledger start without original disks.
const startValidity = 24 * time.Hour

// GetInitialMarkPath returns the path of a file that makes the first start of the replica called name
// create the disk of a new ledger. A copy of it overwrites no file of a replica that has started.
func (d Directory) GetInitialMarkPath(name string) string {
	return filepath.Join(d.GetDataDirectory(name), "INITIAL")
}

// SaveInitialMark creates the file at GetInitialMarkPath, so that IsInitialMarkCopied recognizes its copies.
func (d Directory) SaveInitialMark(name string) error {
	return saveOwnIdentity(d.GetInitialMarkPath(name))
}

// SavePortableInitialMark is SaveInitialMark for a bundle, which is copied to its host. The file has createdAt,
// because only its age tells a later installation of that bundle from the first.
func (d Directory) SavePortableInitialMark(name string, createdAt time.Time) error {
	return atomicfile.Write(d.GetInitialMarkPath(name), []byte(createdAt.UTC().Format(time.RFC3339)), 0o600)
}

// IsInitialMarkCopied reports whether another copy of the file at GetInitialMarkPath may have started the ledger: it is
// a copy of one from SaveInitialMark, or one from SavePortableInitialMark that is older than startValidity. The empty
// file of an earlier release is neither.
func (d Directory) IsInitialMarkCopied(name string) (bool, error) {
	content, err := os.ReadFile(d.GetInitialMarkPath(name))
	if err != nil || len(content) == 0 {
		return false, err
	}
	if createdAt, err := time.Parse(time.RFC3339, string(content)); err == nil {
		return time.Since(createdAt) >= startValidity, nil
	}
	file, err := os.Open(d.GetInitialMarkPath(name))
	if err != nil {
		return false, err
	}
	defer file.Close()
	return !containsOwnIdentity(file), nil
}

// RemoveInitialMark removes the file at GetInitialMarkPath, and the data directory if that leaves it empty.
func (d Directory) RemoveInitialMark(name string) error {
	err := os.Remove(d.GetInitialMarkPath(name))
	if err == nil {
		// Rmdir fails for a directory with entries, a symbolic link and a mount point, which must all stay.
		_ = syscall.Rmdir(d.GetDataDirectory(name))
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// hasOpenedDisk reports whether a replica has opened the data directory of name, which creates a subdirectory.
func (d Directory) hasOpenedDisk(name string) bool {
	matches, _ := fs.Glob(os.DirFS(d.GetDataDirectory(name)), "*.generation*") // The pattern is valid.
	return len(matches) > 0
}

// hasInitialDisk reports whether name has the unopened disk that earlier releases wrote instead of an initial mark.
func (d Directory) hasInitialDisk(name string) bool {
	return hasFile(filepath.Join(d.GetDataDirectory(name), "MANIFEST")) && !d.hasOpenedDisk(name)
}

func (d Directory) getStartedLedgerPath(name string) string {
	return d.join("operator", "started-ledgers", name)
}

// MarkLedgerStarted records in the operator's directory that the ledger called name has answered.
func (d Directory) MarkLedgerStarted(name string) error {
	if d.HasLedgerStarted(name) {
		return nil
	}
	return atomicfile.Write(d.getStartedLedgerPath(name), nil, 0o600)
}

// HasLedgerStarted reports whether MarkLedgerStarted was called for name.
func (d Directory) HasLedgerStarted(name string) bool { return hasFile(d.getStartedLedgerPath(name)) }

func hasFile(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

package netdir

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/fallowmere/hopgate/internal/atomicfile"
)

// GetInitialMarkPath returns the path of a file that makes the first start of the replica called name
// create the disk of a new ledger. Only the directory that created the ledger has it, and no bundle.
// A copy of it overwrites no file of a replica that has started.
func (d Directory) GetInitialMarkPath(name string) string {
	return filepath.Join(d.GetDataDirectory(name), "INITIAL")
}

// SaveInitialMark creates the file at GetInitialMarkPath, so that IsInitialMarkCopied recognizes its copies.
func (d Directory) SaveInitialMark(name string) error {
	return permit(d.GetInitialMarkPath(name)).save()
}

// IsInitialMarkCopied reports whether another copy of the file at GetInitialMarkPath may have started the ledger. That
// includes the empty file of an earlier release.
func (d Directory) IsInitialMarkCopied(name string) (bool, error) {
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

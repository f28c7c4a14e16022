// Package archive copies the ledgers' final history to files, and builds proofs from those files
// alone. docs/operate/archive.md describes the format.
package archive

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/fallowmere/hopgate/internal/atomicfile"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// Archive is a directory that is open for writing. It holds the manifest and the revisions as a
// network directory does.
type Archive struct {
	directory netdir.Directory
	lock      *os.File
	// id names the archive to the ledgers.
	id string
	// messageCount is the number of messages copied since Open.
	messageCount atomic.Uint64

	mutex sync.Mutex
	// savedRegistries have their revisions in the directory. None extends another.
	savedRegistries []*registry.Registry
	// ownedLedgers has the IDs of the ledgers whose cursors any Run has moved.
	ownedLedgers sync.Map
}

// Open creates or continues the archive of manifest's network, and locks it until Close.
func Open(directory string, manifest *registry.Manifest) (*Archive, error) {
	if err := atomicfile.CreateDirectory(getLedgersDirectory(directory)); err != nil {
		return nil, err
	}
	lock, err := os.OpenFile(filepath.Join(directory, "archive.lock"), os.O_RDWR|os.O_CREATE, fileMode)
	if err != nil {
		return nil, err
	}
	a := &Archive{directory: netdir.Directory(directory), lock: lock}
	err = unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	if errors.Is(err, unix.EWOULDBLOCK) {
		err = ir.Errorf(ir.CodeUnavailable, "another archiver is writing to %s; stop it first", directory)
	}
	if err == nil {
		err = a.saveManifest(manifest)
	}
	if err == nil {
		a.id, err = loadID(directory)
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return a, nil
}

// Close releases the lock.
func (a *Archive) Close() error { return a.lock.Close() }

func (a *Archive) saveManifest(manifest *registry.Manifest) error {
	if !a.directory.HasNetwork() {
		return a.directory.SaveManifest(manifest)
	}
	saved, err := a.directory.LoadManifest()
	if err == nil && saved.Network != manifest.Network {
		return ir.Errorf(ir.CodeInvalidArgument, "%s is the archive of network %s, and this is network %s; choose another directory",
			a.directory, saved.Network, manifest.Network)
	}
	return err
}

// saveRevisions also keeps the revisions that a move of the sequencer omits, because proofs may depend on them.
func (a *Archive) saveRevisions(current *registry.Registry) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if slices.ContainsFunc(a.savedRegistries, func(saved *registry.Registry) bool { return saved.Extends(current) }) {
		return nil
	}
	err := a.directory.SaveRevisions(current)
	if err != nil && a.directory.SetAsideDamagedRevisions(current) == nil {
		err = a.directory.SaveRevisions(current)
	}
	if ir.GetCode(err) == ir.CodeInvalidRevision {
		if saved, loadErr := a.directory.LoadRegistry(); loadErr == nil && saved.Supersedes(current) {
			err = a.directory.SaveSupersededRevisions(saved, current)
		}
	}
	if err == nil {
		a.savedRegistries = append(slices.DeleteFunc(a.savedRegistries, current.Extends), current)
	}
	return err
}

func getLedgersDirectory(directory string) string { return filepath.Join(directory, "ledgers") }

// getLedgerDirectory includes the ID, because names may differ only in letter case. A restored ledger reuses
// the indices of its lost records, so each later incarnation has a subdirectory.
func getLedgerDirectory(directory string, ledger *registry.Ledger, incarnation ir.Incarnation) string {
	directory = filepath.Join(getLedgersDirectory(directory), fmt.Sprintf("%d-%s", ledger.ID, ledger.Name))
	if incarnation == 0 {
		return directory
	}
	return filepath.Join(directory, fmt.Sprint("incarnation-", incarnation))
}

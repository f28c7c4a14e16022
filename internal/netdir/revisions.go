package netdir

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"strconv"
	"strings"

	"github.com/fallowmere/hopgate/internal/atomicfile"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// LoadCompleteRegistry is LoadRegistry, but fails if a revision's file follows a missing one. An offline
// verifier cannot catch up, and would accept the keys that the later revisions replace.
func (d Directory) LoadCompleteRegistry() (*registry.Registry, error) {
	genesis, err := d.LoadGenesis()
	if err != nil {
		return nil, err
	}
	return d.ApplyAllRevisions(genesis)
}

// ApplyAllRevisions is ApplyRevisions, but fails if the file of a revision after known follows a missing one.
func (d Directory) ApplyAllRevisions(known *registry.Registry) (*registry.Registry, error) {
	// Revisions are saved in order, so listing first tolerates a concurrent SaveRevision.
	entries, err := os.ReadDir(d.GetRevisionsDirectory())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	current, err := d.ApplyRevisions(known)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		digits, isRevision := strings.CutSuffix(entry.Name(), ".revision")
		if number, err := strconv.ParseUint(digits, 10, 64); isRevision && err == nil && number > current.Revision() {
			return nil, ir.Errorf(ir.CodeInvalidRevision,
				"%s is missing, and later revisions exist; copy it from the operator",
				d.getRevisionPath(current.Revision()+1))
		}
	}
	return current, nil
}

// SaveRevision saves a signed revision that the caller has checked. Saving it again does nothing.
// It fails if another revision with the same number is saved, also when two processes race.
func (d Directory) SaveRevision(signed []byte) error {
	revision, err := registry.DecodeRevision(signed)
	if err != nil {
		return err
	}
	return d.saveRevisionAt(revision.Number, signed)
}

func (d Directory) saveRevisionAt(number uint64, signed []byte) error {
	path := d.getRevisionPath(number)
	saved, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		err = createFileExclusive(path, signed)
		if !errors.Is(err, fs.ErrExist) {
			return err
		}
		saved, err = os.ReadFile(path)
	}
	if err == nil && !bytes.Equal(saved, signed) {
		return ir.Errorf(ir.CodeInvalidRevision, "%s holds a different revision %d; repeat the change on the current registry",
			path, number)
	}
	return err
}

// SaveRevisions saves every revision of current, in place of those that its moves of the sequencer omit.
func (d Directory) SaveRevisions(current *registry.Registry) error {
	err := d.saveMissingRevisions(current)
	if ir.GetCode(err) == ir.CodeInvalidRevision {
		if _, err = d.ReplaceSupersededRevisions(current.ListMoves(current.Revision())...); err == nil {
			err = d.saveMissingRevisions(current)
		}
	}
	return err
}

func (d Directory) saveMissingRevisions(current *registry.Registry) error {
	if current.Revision() == 0 {
		return nil
	}
	lock, err := d.lockRevisions()
	if err != nil {
		return err
	}
	defer lock.Close()
	for index, signed := range current.Revisions() {
		if err := d.saveRevisionAt(uint64(index+1), signed); err != nil {
			return err
		}
	}
	return nil
}

// createFileExclusive creates path with complete contents, or fails with fs.ErrExist.
func createFileExclusive(path string, contents []byte) error {
	temporary := path + "." + rand.Text()
	defer os.Remove(temporary)
	if err := atomicfile.Write(temporary, contents, publicFileMode); err != nil {
		return err
	}
	if err := os.Link(temporary, path); err != nil {
		return err
	}
	// Replacing the file with the same contents synchronizes the directory entry.
	return atomicfile.Write(path, contents, publicFileMode)
}

package netdir

import (
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"slices"

	"github.com/fallowmere/hopgate/internal/atomicfile"
	"github.com/fallowmere/hopgate/registry"
)

// lockRevisions excludes the other writers of several revisions until the result is closed. One with a superseded
// registry would otherwise fill the gap that ReplaceSupersededRevisions makes.
func (d Directory) lockRevisions() (*os.File, error) {
	if err := atomicfile.CreateDirectory(d.GetRevisionsDirectory()); err != nil {
		return nil, err
	}
	lock, err := os.Open(d.GetRevisionsDirectory())
	if err != nil {
		return nil, err
	}
	if err := AcquireFileLock(context.Background(), lock, func() {}); err != nil {
		lock.Close()
		return nil, err
	}
	return lock, nil
}

// ReplaceSupersededRevisions renames the files of the revisions that the signed move of the sequencer omits, and saves
// the move if it follows the others. It returns the omitted revisions.
func (d Directory) ReplaceSupersededRevisions(move []byte) (omitted []*registry.Revision, err error) {
	lock, err := d.lockRevisions()
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	for {
		saved, err := d.LoadRegistry()
		if err != nil {
			return nil, err
		}
		if saved.Revision() == 0 || !saved.IsSupersededBy(move) {
			if _, err := saved.Apply(move); err != nil {
				return omitted, nil
			}
			return omitted, d.SaveRevision(move)
		}
		// The last file goes first, so that an interruption leaves no gap.
		path, last := d.getRevisionPath(saved.Revision()), saved.Revisions()[saved.Revision()-1]
		revision, err := registry.DecodeRevision(last)
		if err == nil {
			err = os.Rename(path, fmt.Sprintf("%s.superseded-%.8x", path, sha256.Sum256(last)))
		}
		if err != nil {
			return nil, err
		}
		omitted = slices.Insert(omitted, 0, revision)
	}
}

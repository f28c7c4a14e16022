package netdir

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/fallowmere/hopgate/internal/atomicfile"
	"github.com/fallowmere/hopgate/registry"
)

// supersededInfix is in the file name of a revision that a move of the sequencer has omitted.
const supersededInfix = ".superseded-"

func (d Directory) getSupersededPath(number uint64, signed []byte) string {
	return fmt.Sprintf("%s%s%.8x", d.getRevisionPath(number), supersededInfix, sha256.Sum256(signed))
}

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

// ReplaceSupersededRevisions renames the files of the revisions that a signed move of the sequencer omits, and saves
// the move if it follows the others. It returns the omitted revisions.
func (d Directory) ReplaceSupersededRevisions(moves ...[]byte) (omitted []*registry.Revision, err error) {
	if len(moves) == 0 {
		return nil, nil
	}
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
		if saved.Revision() == 0 || !slices.ContainsFunc(moves, saved.IsSupersededBy) {
			for _, move := range moves {
				if _, err := saved.Apply(move); err == nil {
					return omitted, d.SaveRevision(move)
				}
			}
			return omitted, nil
		}
		// The last file goes first, so that an interruption leaves no gap.
		last := saved.Revisions()[saved.Revision()-1]
		revision, err := registry.DecodeRevision(last)
		if err == nil {
			err = os.Rename(d.getRevisionPath(saved.Revision()), d.getSupersededPath(saved.Revision(), last))
		}
		if err != nil {
			return nil, err
		}
		omitted = slices.Insert(omitted, 0, revision)
	}
}

// SaveSupersededRevisions saves the revisions of superseded that current lacks, for LoadSupersededRegistries.
func (d Directory) SaveSupersededRevisions(current, superseded *registry.Registry) error {
	for index, signed := range superseded.Revisions() {
		if index < len(current.Revisions()) && bytes.Equal(signed, current.Revisions()[index]) {
			continue
		}
		if err := atomicfile.Write(d.getSupersededPath(uint64(index+1), signed), signed, publicFileMode); err != nil {
			return err
		}
	}
	return nil
}

// LoadSupersededRegistries returns the registry after each valid saved revision that current omits.
func (d Directory) LoadSupersededRegistries(current *registry.Registry) ([]*registry.Registry, error) {
	entries, err := os.ReadDir(d.GetRevisionsDirectory()) // The order of the names is that of the numbers.
	if err != nil {
		return nil, err
	}
	registries := []*registry.Registry{current}
	for _, entry := range entries {
		if !strings.Contains(entry.Name(), supersededInfix) {
			continue
		}
		signed, err := os.ReadFile(filepath.Join(d.GetRevisionsDirectory(), entry.Name()))
		if err != nil {
			return nil, err
		}
		revision, err := registry.DecodeRevision(signed)
		if err != nil {
			continue
		}
		for _, base := range registries {
			prefix := base.Revisions()[:min(revision.Number-1, base.Revision())]
			if next, err := current.Genesis().ApplyAll(append(slices.Clip(prefix), signed)); err == nil {
				registries = append(registries, next)
				break
			}
		}
	}
	return registries[1:], nil
}

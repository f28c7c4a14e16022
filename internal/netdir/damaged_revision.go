package netdir

import (
	"crypto/sha256"
	"fmt"
	"os"

	"github.com/fallowmere/hopgate/registry"
)

// SetAsideDamagedRevisions renames each file of a revision of current that does not verify, so that SaveRevision can
// write it again. It stops at a valid revision that differs from the one of current, which shows a fork.
func (d Directory) SetAsideDamagedRevisions(current *registry.Registry) (err error) {
	previous := current.Genesis()
	for _, signed := range current.Revisions() {
		path := d.getRevisionPath(previous.Revision() + 1)
		if saved, readErr := os.ReadFile(path); readErr == nil && string(saved) != string(signed) {
			if _, err := previous.Apply(saved); err == nil {
				return nil
			}
			if err := os.Rename(path, fmt.Sprintf("%s.damaged-%.8x", path, sha256.Sum256(saved))); err != nil {
				return err
			}
		}
		if previous, err = previous.Apply(signed); err != nil {
			return err
		}
	}
	return nil
}

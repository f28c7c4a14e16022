package netdir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/fallowmere/hopgate/internal/atomicfile"
	"github.com/fallowmere/hopgate/ir"
)

// A restore permit lets a replica start one incarnation of its ledger from copied disks. It holds that incarnation and
// the identity of a second, empty file. So it is invalid in a copy of the directory, and also if a copy of it is put
// back after that file has been replaced.

func (d Directory) getRestorePermitPath(name string) string { return d.join("run", name+".permit") }

func (d Directory) getPermitIdentityPath(name string) string {
	return d.getRestorePermitPath(name) + "-identity"
}

// HasHostedReplica reports whether the replica called name has run from this directory, or has data in it.
func (d Directory) HasHostedReplica(name string) bool {
	return hasFile(d.GetLockPath(name)) || hasFile(d.GetDataDirectory(name))
}

// SaveRestorePermit replaces the permit of the replica called name with one for incarnation.
func (d Directory) SaveRestorePermit(name string, incarnation ir.Incarnation) error {
	if err := atomicfile.CreateDirectory(d.join("run")); err != nil {
		return err
	}
	if err := d.ConsumeRestorePermit(name); err != nil {
		return err
	}
	identity, err := readIdentity(d.getPermitIdentityPath(name))
	if err != nil {
		return err
	}
	return atomicfile.Write(d.getRestorePermitPath(name), fmt.Appendf(nil, "%d %s", incarnation, identity), publicFileMode)
}

// HasRestorePermit reports whether the replica called name has a valid permit for incarnation.
func (d Directory) HasRestorePermit(name string, incarnation ir.Incarnation) (bool, error) {
	var contents []byte
	identity, err := readIdentity(d.getPermitIdentityPath(name))
	if err == nil {
		contents, err = os.ReadFile(d.getRestorePermitPath(name))
	}
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil && string(contents) == fmt.Sprintf("%d %s", incarnation, identity), err
}

// ConsumeRestorePermit durably invalidates the permit of the replica called name, and every copy of it.
func (d Directory) ConsumeRestorePermit(name string) error {
	return atomicfile.Write(d.getPermitIdentityPath(name), nil, publicFileMode)
}

package netdir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/fallowmere/hopgate/internal/atomicfile"
)

// The file is outside what a backup of the operator's directory holds, so a restored one has no permit.
func (d Directory) getMarkPermitPath(name string) string { return d.join("unbundled-replicas", name) }

// getIdentityPath returns the path of an empty file that is never modified. No process has its name.
func (d Directory) getIdentityPath() string { return d.getMarkPermitPath(".identity") }

// readIdentity returns a value that a rename of the directory preserves and a copy does not. It includes the change
// time, which no program can set, because file systems reuse inode numbers.
func (d Directory) readIdentity() (string, error) {
	var status unix.Stat_t
	if err := unix.Stat(d.getIdentityPath(), &status); err != nil {
		return "", &fs.PathError{Op: "stat", Path: d.getIdentityPath(), Err: err}
	}
	return fmt.Sprint(status.Ino, status.Ctim.Nano()), nil
}

// SaveMarkPermit lets one bundle from this directory, and none from a copy, hold the initial mark of the replica
// called name.
func (d Directory) SaveMarkPermit(name string) error {
	if err := atomicfile.CreateDirectory(filepath.Dir(d.getIdentityPath())); err != nil {
		return err
	}
	file, err := os.OpenFile(d.getIdentityPath(), os.O_RDONLY|os.O_CREATE, publicFileMode)
	if err != nil {
		return err
	}
	defer file.Close()
	identity, err := d.readIdentity()
	if err != nil {
		return err
	}
	return atomicfile.Write(d.getMarkPermitPath(name), []byte(identity), publicFileMode)
}

// HasMarkPermit reports whether the permit of SaveMarkPermit is valid in this directory.
func (d Directory) HasMarkPermit(name string) (bool, error) {
	var contents []byte
	identity, err := d.readIdentity()
	if err == nil {
		contents, err = os.ReadFile(d.getMarkPermitPath(name))
	}
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil && string(contents) == identity, err
}

// ConsumeMarkPermit durably withdraws the permit of SaveMarkPermit.
func (d Directory) ConsumeMarkPermit(name string) error {
	if !hasFile(d.getMarkPermitPath(name)) {
		return nil
	}
	return atomicfile.Write(d.getMarkPermitPath(name), nil, publicFileMode)
}

package netdir

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/fallowmere/hopgate/internal/atomicfile"
	"github.com/fallowmere/hopgate/ir"
)

// LinkBundle makes the directory a network directory whose manifest and keys are symbolic links into bundle, which it
// only reads. It copies the revisions, because processes add to them.
func (d Directory) LinkBundle(bundle Directory) error {
	bundled, err := bundle.LoadCompleteRegistry()
	if err != nil {
		return err
	}
	if bundle.IsOperator() { // Its records of where each process runs would be bypassed.
		return ir.Errorf(ir.CodeInvalidArgument, "%s is the operator's directory, expected a bundle from `hopgate bundle --host`", bundle)
	}
	source, err := filepath.Abs(string(bundle))
	if err == nil {
		err = atomicfile.CreateDirectory(string(d))
	}
	if err != nil {
		return err
	}
	for _, path := range []string{d.GetManifestPath(), d.GetProcessDirectory(""), d.getFaultHooksPath()} {
		if err := replaceLink(path, filepath.Join(source, filepath.Base(path))); err != nil {
			return err
		}
	}
	saved, err := d.LoadRegistry()
	if err != nil || !bundled.IsNewerThan(saved) {
		return err
	}
	return d.SaveRevisions(bundled)
}

// replaceLink makes path a symbolic link to target, also while other processes do. It replaces nothing but a link.
func replaceLink(path, target string) error {
	if status, err := os.Lstat(path); err == nil && status.Mode().Type() != fs.ModeSymlink {
		return ir.Errorf(ir.CodeInvalidArgument, "%s exists, expected a data directory without a manifest and keys of its own", path)
	}
	temporary := path + "." + rand.Text()
	if err := os.Symlink(target, temporary); err != nil {
		return err
	}
	if err := os.Rename(temporary, path); err != nil {
		return errors.Join(err, os.Remove(temporary))
	}
	return nil
}

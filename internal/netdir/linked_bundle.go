package netdir

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/fallowmere/hopgate/internal/atomicfile"
	"github.com/fallowmere/hopgate/ir"
)

// A volume has the keys of its whole bundle, but the data of only one process: the owner, whose lock file it has.
// Earlier releases let several processes run from one volume, and each of those remains an owner.

// LinkBundle makes the directory the volume of the process called name: a network directory whose manifest and keys are
// symbolic links into bundle, which it only reads. It copies the revisions, because processes add to them.
func (d Directory) LinkBundle(bundle Directory, name string) error {
	bundled, err := bundle.LoadCompleteRegistry()
	if err != nil {
		return err
	}
	if bundle.IsOperator() { // Its records of where each process runs would be bypassed.
		return ir.Errorf(ir.CodeInvalidArgument, "%s is the operator's directory, expected a bundle from `hopgate bundle --host`", bundle)
	}
	if owners := d.listVolumeOwners(); len(owners) > 0 && !slices.Contains(owners, name) {
		return ir.Errorf(ir.CodeInvalidArgument, "%s is the volume of %s; mount the volume of %s, or an empty one if that is lost",
			d, strings.Join(owners, ", "), name)
	}
	source, err := filepath.Abs(string(bundle))
	if err == nil {
		err = atomicfile.CreateDirectory(string(d))
	}
	if err != nil {
		return err
	}
	for _, path := range d.listLinkedPaths() {
		if err := replaceLink(path, filepath.Join(source, filepath.Base(path))); err != nil {
			return err
		}
	}
	if d.HasProcessKeys(name) && !d.HasProcessRun(name) {
		if err := atomicfile.CreateEmpty(d.GetLockPath(name), 0o600); err != nil {
			return err
		}
	}
	saved, err := d.LoadRegistry()
	if err != nil || !bundled.IsNewerThan(saved) {
		return err
	}
	return d.SaveRevisions(bundled)
}

func (d Directory) listLinkedPaths() []string {
	return []string{d.GetManifestPath(), d.GetProcessDirectory(""), d.getFaultHooksPath()}
}

// IsVolumeOfOtherProcess reports whether the directory is a container's volume, and not that of the process called name.
func (d Directory) IsVolumeOfOtherProcess(name string) bool {
	return d.isVolume() && !d.HasProcessRun(name)
}

// isVolume reports whether LinkBundle has made the directory.
func (d Directory) isVolume() bool {
	return !slices.ContainsFunc(d.listLinkedPaths(), func(path string) bool {
		_, err := os.Readlink(path)
		return err != nil
	})
}

func (d Directory) listVolumeOwners() (names []string) {
	if !d.isVolume() {
		return nil
	}
	entries, _ := os.ReadDir(d.join("run")) // The process's own lock reports an unusable directory.
	for _, entry := range entries {
		if name, isLock := strings.CutSuffix(entry.Name(), ".lock"); isLock {
			names = append(names, name)
		}
	}
	return names
}

// replaceLink makes path a symbolic link to target, also while other processes do. It replaces nothing but a link.
func replaceLink(path, target string) error {
	if status, err := os.Lstat(path); err == nil && status.Mode().Type() != fs.ModeSymlink {
		return ir.Errorf(ir.CodeInvalidArgument, "%s exists, expected a data directory without a manifest and keys of its own", path)
	}
	if existing, _ := os.Readlink(path); existing == target { // A full volume has no space for another link.
		return nil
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

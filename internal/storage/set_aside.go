package storage

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A generation that may be the last copy of its data is renamed instead of deleted.
const (
	// discardedSuffix marks a generation that Disk.RemoveDiscarded deletes.
	discardedSuffix = ".discarded"
	// abandonedSuffix marks a generation that only an operator deletes.
	abandonedSuffix = ".abandoned"
	// lostDataName is an empty file in a generation for which Disk.HasLostData is true.
	lostDataName = "RECOVERING"
)

func (d *fileDisk) getSetAsideFiles(suffix string) numberedFiles {
	return numberedFiles{fs: d.options.fs, directory: d.generations.directory, suffix: suffix}
}

// setAside durably renames a closed generation to the next free number with suffix.
func (d *fileDisk) setAside(generation uint64, suffix string) error {
	files := d.getSetAsideFiles(suffix)
	numbers, err := files.listNumbers()
	if err != nil {
		return err
	}
	source, target := d.generations.getPath(generation), files.getPath(slices.Max(append(numbers, 0))+1)
	if err := d.options.fs.Rename(source, target); err != nil {
		return fmt.Errorf("storage: set %s aside: %w", source, err)
	}
	d.options.Logger.Warn("set a log and its state aside", "from", source, "to", target)
	return syncDirectory(d.options.fs, files.directory)
}

func (d *fileDisk) hasSetAside() (bool, error) {
	discarded, discardedErr := d.getSetAsideFiles(discardedSuffix).listNumbers()
	abandoned, abandonedErr := d.getSetAsideFiles(abandonedSuffix).listNumbers()
	return len(discarded)+len(abandoned) > 0, errors.Join(discardedErr, abandonedErr)
}

func (d *fileDisk) Abandon() { d.replacedSuffix = abandonedSuffix }

func (d *fileDisk) RemoveDiscarded() error {
	files := d.getSetAsideFiles(discardedSuffix)
	numbers, err := files.listNumbers()
	for _, number := range numbers {
		d.options.Logger.Info("deleting a discarded log and its state", "path", files.getPath(number))
		err = errors.Join(err, d.options.fs.RemoveAll(files.getPath(number)))
	}
	return err
}

func (d *fileDisk) HasLostData() bool { return d.hasLostData }

func (d *fileDisk) ClearLostData() error {
	if !d.hasLostData {
		return nil
	}
	path := d.generations.getPath(d.manifest.generation)
	if err := d.options.fs.Remove(filepath.Join(path, lostDataName)); err != nil {
		return err
	}
	d.hasLostData = false
	return syncDirectory(d.options.fs, path)
}

func writeLostDataMark(fs vfs.FS, generationDirectory string) error {
	file, err := fs.Create(filepath.Join(generationDirectory, lostDataName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close(), syncDirectory(fs, generationDirectory))
}

func hasEntry(fs vfs.FS, directory, name string) (bool, error) {
	_, err := fs.Stat(filepath.Join(directory, name))
	if errors.Is(err, os.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

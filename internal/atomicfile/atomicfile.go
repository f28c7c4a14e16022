// Package atomicfile writes files and creates directories so that they survive a power loss.
package atomicfile

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

const directoryMode = 0o700

// Write replaces the file at path, so that a reader or a power loss sees either the old or the new
// contents. It creates missing parent directories with CreateDirectory.
func Write(path string, contents []byte, mode fs.FileMode) error {
	if err := replaceFile(path, contents, mode); err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return nil
}

func replaceFile(path string, contents []byte, mode fs.FileMode) error {
	directory := filepath.Dir(path)
	if err := CreateDirectory(directory); err != nil {
		return err
	}
	temporary, err := os.CreateTemp(directory, "."+filepath.Base(path)+".*")
	if err != nil {
		return err
	}
	_, err = temporary.Write(contents)
	err = errors.Join(err, temporary.Chmod(mode), temporary.Sync(), temporary.Close())
	if err == nil {
		err = os.Rename(temporary.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(temporary.Name()))
	}
	return syncDirectory(directory)
}

// CreateEmpty durably creates the file at path unless it exists. Unlike Write, it keeps an existing file and its locks.
func CreateEmpty(path string, mode fs.FileMode) error {
	if err := CreateDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, mode)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), syncDirectory(filepath.Dir(path)))
}

// Commit syncs temporary and durably renames it to path, which is in the same directory.
func Commit(temporary *os.File, path string) error {
	if err := temporary.Sync(); err != nil {
		return err
	}
	if err := os.Rename(temporary.Name(), path); err != nil {
		return err
	}
	return syncDirectory(filepath.Dir(path))
}

// CreateDirectory creates path and its missing parents, accessible only to the owner, and syncs
// each into its parent.
func CreateDirectory(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(path)
	if parent != path {
		if err := CreateDirectory(parent); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(path, directoryMode); err != nil { // Another goroutine may have created it.
		return err
	}
	return syncDirectory(parent)
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

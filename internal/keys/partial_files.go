package keys

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// DeletePartialFiles deletes the temporary files of killed calls of Save. No such call may be running.
func (d *Directory) DeletePartialFiles() error {
	names, err := fs.Glob(os.DirFS(d.path), ".*.key.*")
	for _, name := range names {
		err = errors.Join(err, os.Remove(filepath.Join(d.path, name)))
	}
	return err
}

package netdir

import (
	"errors"
	"io"
	"os"

	"github.com/fallowmere/hopgate/internal/atomicfile"
	"github.com/fallowmere/hopgate/internal/fileid"
)

// saveOwnIdentity replaces the file at path with one that contains its own identity, which no copy of it does.
func saveOwnIdentity(path string) error {
	if err := atomicfile.Write(path, nil, 0o600); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	identity, identityErr := fileid.Read(file.Fd())
	_, err = file.WriteString(identity.String())
	return errors.Join(identityErr, err, file.Sync(), file.Close())
}

func containsOwnIdentity(file *os.File) bool {
	identity, identityErr := fileid.Read(file.Fd())
	content, err := io.ReadAll(file)
	return identityErr == nil && err == nil && identity.Matches(string(content))
}

package netdir

import (
	"errors"
	"io"
	"io/fs"
	"os"

	"github.com/fallowmere/hopgate/internal/atomicfile"
	"github.com/fallowmere/hopgate/internal/fileid"
)

// permit is the path of a file that authorizes something once. It contains its own identity, so no copy of it is valid.
type permit string

// getSpentPath returns the path of the empty file that remains of a permit. Unlike the permit, it is valid in a copy.
func (p permit) getSpentPath() string { return string(p) + ".spent" }

func (p permit) isSpent() bool { return hasFile(p.getSpentPath()) }

func (p permit) save() error {
	if err := os.Remove(p.getSpentPath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := atomicfile.Write(string(p), nil, 0o600); err != nil {
		return err
	}
	file, err := os.OpenFile(string(p), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	identity, identityErr := fileid.Read(file.Fd())
	_, err = file.WriteString(identity.String())
	return errors.Join(identityErr, err, file.Sync(), file.Close())
}

// isValid is false for a file that is missing or unreadable too.
func (p permit) isValid() bool {
	file, err := os.Open(string(p))
	if err != nil {
		return false
	}
	defer file.Close()
	return containsOwnIdentity(file)
}

// consume durably invalidates the permit, and reports whether it was valid. Of concurrent callers, at most one gets true.
func (p permit) consume() (bool, error) {
	file, err := os.OpenFile(string(p), os.O_RDWR, 0)
	if err == nil {
		defer file.Close()
		if !containsOwnIdentity(file) {
			return false, file.Sync() // A concurrent caller may not have synced its truncation yet.
		}
		// The truncation also invalidates a backup that is a hard link.
		err = errors.Join(file.Truncate(0), file.Sync())
	}
	if err == nil {
		err = os.Rename(file.Name(), p.getSpentPath())
	}
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

func containsOwnIdentity(file *os.File) bool {
	identity, identityErr := fileid.Read(file.Fd())
	content, err := io.ReadAll(file)
	return identityErr == nil && err == nil && identity.Matches(string(content))
}

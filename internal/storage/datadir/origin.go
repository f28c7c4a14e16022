package datadir

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/internal/storage/diskfile"
)

const (
	originName = "ORIGIN"
	// originFormat is the content of that file: its own fileIdentity.
	originFormat = "%d %d\n"
)

// fileIdentity is what a copy of a file does not preserve, and a rename, chown, chmod or remount does.
type fileIdentity struct {
	inode uint64
	// birthTime is in Unix nanoseconds, or 0 if unavailable. It distinguishes the files that reuse an inode number.
	birthTime int64
}

func (i fileIdentity) matches(other fileIdentity) bool {
	return i.inode == other.inode && (i.birthTime == other.birthTime || i.birthTime == 0 || other.birthTime == 0)
}

// originFile tells a data directory from its copies. The file contains its own identity, so a new file with that
// content does not match. An original replaces the file at each Open, state commit and Close, so an earlier content that
// is written into the existing file does not match either. A copy keeps the mismatch until clearCopy.
type originFile struct {
	fs        vfs.FS
	directory string
	// mutex guards isCopy and the file. A state commit runs on any goroutine.
	mutex  sync.Mutex
	isCopy bool
}

// openOrigin examines directory. One without the file, as earlier releases leave it, counts as an original.
func openOrigin(fs vfs.FS, directory string, isDeclaredCopy bool) (*originFile, error) {
	origin := &originFile{fs: fs, directory: directory, isCopy: isDeclaredCopy}
	if isDeclaredCopy {
		return origin, origin.replaceFile()
	}
	file, err := fs.Open(filepath.Join(directory, originName))
	if err == nil {
		origin.isCopy, err = hasOtherIdentity(file)
		err = errors.Join(err, file.Close())
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	return origin, origin.renew()
}

// hasOtherIdentity reports whether the content of file is anything but its own identity.
func hasOtherIdentity(file vfs.File) (bool, error) {
	content, err := io.ReadAll(io.LimitReader(file, maxManifestSize))
	if err != nil {
		return false, err
	}
	var stored fileIdentity
	_, syntaxErr := fmt.Sscanf(string(content), originFormat, &stored.inode, &stored.birthTime)
	actual, err := readFileIdentity(file)
	return syntaxErr != nil || !stored.matches(actual), err
}

func (o *originFile) getIsCopy() bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.isCopy
}

// renew makes all existing copies of an original recognizable.
func (o *originFile) renew() error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.isCopy {
		return nil
	}
	return o.replaceFile()
}

func (o *originFile) clearCopy() error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if !o.isCopy {
		return nil
	}
	o.isCopy = false
	return o.replaceFile()
}

// replaceFile atomically installs a new file, which is empty for a copy. It then invalidates the content of the
// previous one, which a backup made of hard links still has with its identity.
func (o *originFile) replaceFile() error {
	path := filepath.Join(o.directory, originName)
	var previous vfs.File
	exists, err := hasEntry(o.fs, o.directory, originName)
	if exists {
		previous, err = o.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	}
	if err == nil {
		err = diskfile.ReplaceFile(o.fs, path, o.writeIdentity)
	}
	if previous != nil {
		if err == nil {
			_, err = previous.WriteAt([]byte("replaced"), 0)
		}
		err = errors.Join(err, previous.Close())
	}
	if err != nil {
		return fmt.Errorf("storage: replace %s: %w", path, err)
	}
	return nil
}

func (o *originFile) writeIdentity(file vfs.File) error {
	identity, err := readFileIdentity(file)
	if err == nil && !o.isCopy {
		_, err = fmt.Fprintf(file, originFormat, identity.inode, identity.birthTime)
	}
	return err
}

// readFileIdentity returns the zero value for a file in memory.
func readFileIdentity(file vfs.File) (fileIdentity, error) {
	if file.Fd() == vfs.InvalidFd {
		return fileIdentity{}, nil
	}
	var status unix.Stat_t
	err := unix.Fstat(int(file.Fd()), &status)
	return fileIdentity{inode: status.Ino, birthTime: readBirthTime(int(file.Fd()))}, err
}

func (d *fileDisk) IsCopy() bool     { return d.origin.getIsCopy() }
func (d *fileDisk) ClearCopy() error { return d.origin.clearCopy() }

// renewingState is a state whose commits renew origin. That covers a copy of a running replica.
type renewingState struct {
	*fileState
	origin *originFile
}

func (s renewingState) BeginCommit(position storage.Position) (write func() error, finish func()) {
	writeState, finish := s.fileState.BeginCommit(position)
	return func() error {
		if err := s.origin.renew(); err != nil {
			return err
		}
		return writeState()
	}, finish
}

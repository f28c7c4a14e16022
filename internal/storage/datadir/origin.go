package datadir

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fallowmere/hopgate/internal/fileid"
	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/internal/storage/diskfile"
)

const (
	originName = "ORIGIN"
	// originSizeCount is the number of sizes through which padding takes successive files, and the smallest of them.
	// rsync would skip a file with the backup's size that was written in the same second.
	originSizeCount = 64
)

var errReplaced = errors.New("the data directory was replaced or deleted while the replica was running; " +
	"stop a replica before you copy a backup into its directory")

// originVersion is one instance of the file with its content. The zero value is a missing file.
type originVersion struct {
	exists   bool
	identity fileid.Identity
	content  string
}

// isCopy reports whether the content is anything but the file's own identity. A directory without the file, as earlier
// releases leave it, counts as an original.
func (v originVersion) isCopy() bool {
	return v.exists && !v.identity.Matches(v.content)
}

func readOriginVersion(fs vfs.FS, path string) (originVersion, error) {
	file, err := fs.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return originVersion{}, nil
	}
	if err != nil {
		return originVersion{}, err
	}
	content, readErr := io.ReadAll(io.LimitReader(file, maxManifestSize))
	identity, err := readFileIdentity(file)
	return originVersion{exists: true, identity: identity, content: string(content)}, errors.Join(readErr, err, file.Close())
}

// originFile tells a data directory from its copies. The file contains its own identity, so a new file with that
// content does not match. An original replaces the file at each Open, state commit and Close, so an earlier content that
// is written into the existing file does not match either. A copy keeps the mismatch until ClearCopy.
type originFile struct {
	fs   vfs.FS
	path string
	// mutex guards the fields below and the file. A state commit runs on any goroutine.
	mutex  sync.Mutex
	isCopy bool
	// version is what this process has found or written at path.
	version originVersion
}

func openOrigin(fs vfs.FS, directory string, isDeclaredCopy bool) (*originFile, error) {
	path := filepath.Join(directory, originName)
	version, err := readOriginVersion(fs, path)
	if err != nil {
		return nil, err
	}
	origin := &originFile{fs: fs, path: path, isCopy: isDeclaredCopy || version.isCopy(), version: version}
	if isDeclaredCopy {
		return origin, origin.replaceFile()
	}
	return origin, origin.renew()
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

func (o *originFile) setIsCopy(isCopy bool) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.isCopy == isCopy {
		return nil
	}
	o.isCopy = isCopy
	return o.replaceFile()
}

// replaceFile fails with errReplaced if the file is not o.version. The directory is then not the one that this process
// has opened, and a new file would make it an original.
func (o *originFile) replaceFile() error {
	version, err := readOriginVersion(o.fs, o.path)
	if err == nil && version != o.version {
		err = errReplaced
	}
	if err == nil {
		err = o.installFile()
	}
	if err != nil {
		return fmt.Errorf("storage: replace %s: %w", o.path, err)
	}
	return nil
}

// installFile atomically installs a new file, which is empty for a copy. It then invalidates the content of the
// previous one, which a backup made of hard links still has with its identity.
func (o *originFile) installFile() (err error) {
	var previous vfs.File
	if o.version.exists {
		if previous, err = o.fs.OpenReadWrite(o.path, vfs.WriteCategoryUnspecified); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, previous.Close()) }()
	}
	if err = diskfile.ReplaceFile(o.fs, o.path, o.writeIdentity); err != nil {
		return err
	}
	if o.version, err = readOriginVersion(o.fs, o.path); err == nil && previous != nil {
		_, err = previous.WriteAt([]byte("replaced"), 0)
	}
	return err
}

func (o *originFile) writeIdentity(file vfs.File) error {
	identity, err := readFileIdentity(file)
	if err == nil && !o.isCopy {
		size := originSizeCount + (len(o.version.content)+1)%originSizeCount
		_, err = fmt.Fprintf(file, "%-*s", size, identity)
	}
	return err
}

// readFileIdentity returns the zero value for a file in memory.
func readFileIdentity(file vfs.File) (fileid.Identity, error) {
	if file.Fd() == vfs.InvalidFd {
		return fileid.Identity{}, nil
	}
	return fileid.Read(file.Fd())
}

func (d *fileDisk) IsCopy() bool     { return d.origin.getIsCopy() }
func (d *fileDisk) ClearCopy() error { return d.origin.setIsCopy(false) }
func (d *fileDisk) MarkCopy() error  { return d.origin.setIsCopy(true) }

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

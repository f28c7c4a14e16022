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
	// originSizeCount is the number of sizes through which padding takes successive files, and the smallest of them.
	// rsync would skip a file with the backup's size that was written in the same second.
	originSizeCount = 64
)

var errReplaced = errors.New("the data directory was replaced or deleted while the replica was running; " +
	"stop a replica before you copy a backup into its directory")

// fileIdentity is what a copy of a file does not preserve, and a rename, chown, chmod or remount does.
type fileIdentity struct {
	inode uint64
	// birthTime is in Unix nanoseconds, or 0 if unavailable. It distinguishes the files that reuse an inode number.
	birthTime int64
}

func (i fileIdentity) matches(other fileIdentity) bool {
	return i.inode == other.inode && (i.birthTime == other.birthTime || i.birthTime == 0 || other.birthTime == 0)
}

// originVersion is one instance of the file with its content. The zero value is a missing file.
type originVersion struct {
	exists   bool
	identity fileIdentity
	content  string
}

// isCopy reports whether the content is anything but the file's own identity. A directory without the file, as earlier
// releases leave it, counts as an original.
func (v originVersion) isCopy() bool {
	var stored fileIdentity
	_, syntaxErr := fmt.Sscanf(v.content, originFormat, &stored.inode, &stored.birthTime)
	return v.exists && (syntaxErr != nil || !stored.matches(v.identity))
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
// is written into the existing file does not match either. A copy keeps the mismatch until clearCopy.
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

func (o *originFile) clearCopy() error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if !o.isCopy {
		return nil
	}
	o.isCopy = false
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
		_, err = fmt.Fprintf(file, "%-*s", size, fmt.Sprintf(originFormat, identity.inode, identity.birthTime))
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

package datadir

import (
	"cmp"
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/internal/storage/diskfile"
	"github.com/fallowmere/hopgate/internal/storage/wal"
)

// Summary is what recovery uses of a disk.
type Summary struct {
	// Term is that of the log's hard state.
	Term                uint64
	HasLostData, IsCopy bool
}

// unlockedFS lets Pebble open a database of which another process may hold the lock.
type unlockedFS struct{ vfs.FS }

func (unlockedFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

// Inspect returns the Summary of directory without a lock or a write, and passes its log and its state to read unless it
// has none. It fails with ErrForeign for another owner than identity. While a replica writes the directory, it may fail
// spuriously.
func Inspect(directory string, identity storage.Identity, read func(storage.Log, storage.State) error) (Summary, error) {
	options := Options{Identity: identity, isReadOnly: true, fs: unlockedFS{vfs.Default}}.applyDefaults()
	disk := &fileDisk{options: options, generations: diskfile.Numbered{FS: options.fs, Directory: directory, Suffix: ".generation"}}
	stored, err := readManifest(options.fs, directory)
	if err = cmp.Or(err, stored.checkOwner(identity)); err != nil || stored.generation == 0 {
		return Summary{}, err
	}
	path := disk.generations.GetPath(stored.generation)
	origin, originErr := readOriginVersion(options.fs, options.fs.PathJoin(directory, originName))
	if err := errors.Join(originErr, disk.readLostDataMark(path)); err != nil {
		return Summary{}, err
	}
	if disk.log, err = wal.Open(options.getLogOptions(path)); err != nil {
		return Summary{}, err
	}
	if disk.state, err = openState(path, options); err == nil {
		err = storage.CatchFault(func() error { return read(disk.log, disk.state) })
	}
	summary := Summary{Term: disk.log.GetHardState().Term, HasLostData: disk.hasLostData, IsCopy: origin.isCopy()}
	return summary, errors.Join(err, disk.closeGeneration())
}

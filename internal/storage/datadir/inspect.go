package datadir

import (
	"cmp"
	"errors"

	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/internal/storage/diskfile"
	"github.com/fallowmere/hopgate/internal/storage/wal"
)

// Summary is what recovery uses of a disk.
type Summary struct {
	// LastIndex and LastTerm are those of the log's last entry, and Term is that of its hard state.
	LastIndex, LastTerm, Term uint64
	HasLostData, IsCopy       bool
}

// Summarize returns the Summary of an open disk.
func Summarize(disk storage.Disk) Summary {
	return summarizeLog(disk.Log(), disk.HasLostData(), disk.IsCopy())
}

func summarizeLog(log storage.Log, hasLostData, isCopy bool) Summary {
	index := log.GetLastIndex()
	return Summary{
		LastIndex: index, LastTerm: log.GetTerm(index), Term: log.GetHardState().Term, HasLostData: hasLostData, IsCopy: isCopy,
	}
}

// Inspect returns the Summary of directory without a lock or a write, and does not read the state. It fails with
// ErrForeign for another owner than identity. While a replica writes the directory, it may fail spuriously.
func Inspect(directory string, identity storage.Identity) (Summary, error) {
	options := Options{Identity: identity, isReadOnly: true}.applyDefaults()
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
	log, err := wal.Open(options.getLogOptions(path))
	if err != nil {
		return Summary{}, err
	}
	summary := summarizeLog(log, disk.hasLostData, origin.isCopy())
	return summary, log.Close()
}

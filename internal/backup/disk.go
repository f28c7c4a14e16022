package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/internal/storage/datadir"
)

// isCoveredBy reports whether a disk is at least as advanced as the backup, in Raft's order of logs.
func (f *File) isCoveredBy(disk datadir.Summary) bool {
	return !disk.HasLostData && cmp.Or(cmp.Compare(disk.LastTerm, f.position.Term), cmp.Compare(disk.LastIndex, f.position.Index)) >= 0
}

// openDisk opens the data directory at path, and first sets its data aside if that is corrupt or has no known owner.
func openDisk(path string, identity storage.Identity) (storage.Disk, error) {
	options := datadir.Options{Identity: identity, CheckUnnamed: func(storage.Log, storage.State) (bool, error) {
		return false, storage.NewCorruptionError("no manifest names the owner")
	}}
	disk, err := datadir.Open(path, options)
	if !errors.Is(err, storage.ErrCorrupt) {
		return disk, err
	}
	if err := datadir.Erase(path, identity); err != nil {
		return nil, err
	}
	return datadir.Open(path, options)
}

// Install gives the data directory of replica at path the backup's state, and sets its data aside. The result counts as
// a copy. Unless isForced is set, it leaves a disk that is as advanced as the backup, and returns false.
func (f *File) Install(ctx context.Context, path, replica string, isForced bool, onProgress ProgressFunc) (isInstalled bool, err error) {
	disk, err := openDisk(path, f.getIdentity(replica))
	if err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, disk.Close()) }()
	summary := datadir.Summarize(disk)
	if f.isCoveredBy(summary) && !isForced {
		return false, nil
	}
	writer, err := disk.ReceiveSnapshot()
	if err != nil {
		return false, err
	}
	staged, err := readFile(ctx, f.Path, func(*Header) streamSink { return writer }, onProgress)
	if err != nil {
		return false, fmt.Errorf("copy %s to %s: %w", f.Path, path, err)
	}
	if staged.Checksum != f.Checksum {
		return false, fmt.Errorf("%s has changed since its verification", f.Path)
	}
	// The mark precedes the switch, so that no crash leaves an original with the backup's state.
	if err := disk.MarkCopy(); err != nil {
		return false, err
	}
	if summary.LastIndex > 0 {
		disk.Abandon()
	}
	if err := writer.Install(storage.HardState{Term: f.position.Term, Commit: f.position.Index}); err != nil {
		return false, err
	}
	return true, disk.ClearLostData()
}

package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/fallowmere/hopgate/internal/ledger"
	"github.com/fallowmere/hopgate/internal/ledger/raftlog"
	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/internal/storage/datadir"
	"github.com/fallowmere/hopgate/ir"
)

// checkReplaceable fails if the disk at path lacks blocks of the backup, and has later ones that the backup lacks.
func (f *File) checkReplaceable(path string, disk raftlog.DiskComparison) error {
	if disk.HasBackup || disk.ServiceTime <= f.state.Time {
		return nil
	}
	return ir.Errorf(ir.CodeInvalidArgument, "%s has a block of %s, but does not continue %s, which ends with block %d of %s. "+
		"The ledger can keep only one of them. To keep the disk, use a backup that it continues. To keep this backup, move "+
		"that directory away or add --discard-disks", path, disk.ServiceTime.Std().UTC().Format(time.RFC3339), f.Path, f.Height,
		f.BlockTime.Format(time.RFC3339))
}

// inspectDisk predicts without a change whether Install keeps the disk of replica at path, and reports whether a kept
// one is an original.
func (f *File) inspectDisk(path, replica string, isForced bool) (isKept, isOriginal bool, _ error) {
	var comparison raftlog.DiskComparison
	summary, err := datadir.Inspect(path, f.getIdentity(replica), func(log storage.Log, state storage.State) (err error) {
		comparison, err = raftlog.CompareDisk(log, state, &f.state)
		return err
	})
	if errors.Is(err, storage.ErrForeign) {
		return false, false, fmt.Errorf("%s: %w; move it away", path, err)
	}
	if isUsable := err == nil && !summary.HasLostData; !isUsable || isForced {
		return false, false, nil
	}
	isOriginal = comparison.HasBackup && !summary.IsCopy && summary.Term > 0 && ledger.CanServeInTerm(summary.Term)
	return comparison.HasBackup, isOriginal, f.checkReplaceable(path, comparison)
}

// keepDisk reports whether the open disk at path has every block of the backup.
func (f *File) keepDisk(path string, disk storage.Disk) (isKept bool, _ error) {
	var comparison raftlog.DiskComparison
	err := storage.CatchFault(func() (err error) {
		comparison, err = raftlog.CompareDisk(disk.Log(), disk.State(), &f.state)
		return err
	})
	if disk.HasLostData() || errors.Is(err, storage.ErrCorrupt) {
		return false, nil
	}
	// The backup proves that its blocks are committed. The restore could otherwise drop them from the end of the log.
	if hardState := disk.Log().GetHardState(); err == nil && hardState.Commit < comparison.BackupIndex {
		hardState.Commit = comparison.BackupIndex
		err = disk.Log().Append(hardState, nil, true)
	}
	return comparison.HasBackup, cmp.Or(err, f.checkReplaceable(path, comparison))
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
// a copy. Unless isForced is set, it leaves a disk that has every block of the backup, and returns false.
func (f *File) Install(ctx context.Context, path, replica string, isForced bool, onProgress ProgressFunc) (isInstalled bool, err error) {
	disk, err := openDisk(path, f.getIdentity(replica))
	if err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, disk.Close()) }()
	if !isForced {
		if isKept, err := f.keepDisk(path, disk); isKept || err != nil {
			return false, err
		}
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
	if disk.Log().GetLastIndex() > 0 {
		disk.Abandon()
	}
	if err := writer.Install(storage.HardState{Term: f.state.Term, Commit: f.state.Index}); err != nil {
		return false, err
	}
	return true, disk.ClearLostData()
}

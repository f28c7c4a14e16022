package ledger

import (
	"io"

	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/ir"
)

// A stored state is a consistent backup with only final blocks: it ends with a whole entry, which is applied and proven.

// GetBackupIndex returns the log index that a backup needs in order to have every block that is applied now.
func (r *Replica) GetBackupIndex() uint64 { return r.applied.getStartedIndex() }

// OpenBackup returns the snapshot stream of the stored state if that includes minIndex. Otherwise it asks for a commit
// and returns nil, and the caller repeats the call. The stream may be used on any goroutine.
func (r *Replica) OpenBackup(minIndex uint64) (io.ReadCloser, error) {
	if !r.isServing() {
		return nil, r.newNotServingError()
	}
	if r.log.state.GetPosition().Index >= minIndex {
		_, stream, err := r.config.Disk.OpenSnapshot()
		return stream, err
	}
	if r.committer.index < minIndex {
		r.runEvent(func() {
			r.committer.isDue = true
			r.scheduleStateCommit()
		})
	}
	return nil, nil
}

// DecodeLastBlock returns the height and the time of the last block of the state at position.
func DecodeLastBlock(position storage.Position) (height uint64, blockTime ir.Time, err error) {
	state, err := decodeAppliedState(position)
	return state.height, state.time, err
}

// CanServeInTerm is false for the terms in which a group with too few original disks waits for a restore.
func CanServeInTerm(term uint64) bool { return !isUnverifiedTerm(term) }

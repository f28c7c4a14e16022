package ledger

import (
	"io"

	"github.com/fallowmere/hopgate/internal/ledger/raftlog"
	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/ir"
)

// A stored state is a consistent backup with only final blocks: it ends with a whole entry, which is applied and proven.

// GetBackupIndex returns the log index that a backup needs in order to have every block that is applied now.
func (r *Replica) GetBackupIndex() uint64 { return r.applied.GetStartedIndex() }

// OpenBackup returns the snapshot stream of the stored state if that includes minIndex. Otherwise it asks for a commit
// and returns nil, and the caller repeats the call. The stream may be used on any goroutine.
func (r *Replica) OpenBackup(minIndex uint64) (io.ReadCloser, error) {
	if !r.isServing() {
		return nil, r.newNotServingError()
	}
	if r.state.GetPosition().Index >= minIndex {
		_, stream, err := r.config.Disk.OpenSnapshot()
		return stream, err
	}
	if index, _ := r.committer.GetNewest(); index < minIndex {
		r.env.RunEvent(r.committer.Expedite)
	}
	return nil, nil
}

// DecodeLastBlock returns the height and the time of the last block of the state at position.
func DecodeLastBlock(position storage.Position) (height uint64, blockTime ir.Time, err error) {
	state, err := raftlog.DecodeApplied(position)
	return state.Height, state.Time, err
}

// CanServeInTerm is false for the terms in which a group with too few original disks waits for a restore.
func CanServeInTerm(term uint64) bool { return !raftlog.IsUnverifiedTerm(term) }

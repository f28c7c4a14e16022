package ledger

import (
	"io"

	"github.com/fallowmere/hopgate/internal/ledger/raftlog"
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

// GetRestoredHeight returns the height of the last block from before the ledger's last applied restore, or 0.
func (r *Replica) GetRestoredHeight() uint64 {
	applied, _ := r.getIncarnations()
	return r.termSpans.FindLastHeightBefore(applied.GetOffset())
}

// CanServeInTerm is false for the terms in which a group with too few original disks waits for a restore.
func CanServeInTerm(term uint64) bool { return !raftlog.IsUnverifiedTerm(term) }

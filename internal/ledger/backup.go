package ledger

import (
	"errors"
	"io"

	"github.com/fallowmere/hopgate/internal/ledger/eventloop"
	"github.com/fallowmere/hopgate/internal/ledger/raftlog"
	"github.com/fallowmere/hopgate/internal/storage"
)

// A stored state is a consistent backup with only final blocks: it ends with a whole entry, which is applied and proven.

// GetBackupIndex returns the log index that a backup needs in order to have every block that is applied now.
func (r *Replica) GetBackupIndex() uint64 { return r.applied.GetStartedIndex() }

// BackupStream is a snapshot stream. Read and Close may run on any goroutine.
type BackupStream struct {
	io.ReadCloser
	replica *Replica
	state   storage.State
}

// HandleError takes an error of Read. After corrupt data, the replica sets its data aside and recovers from its peers.
func (s *BackupStream) HandleError(err error) {
	if errors.Is(err, storage.ErrCorrupt) && s.state == s.replica.state {
		s.replica.env.RunEvent(func() { eventloop.CheckError(err) })
	}
}

// OpenBackup returns the stream of the stored state if that includes minIndex. Otherwise it asks for a commit and
// returns nil, and the caller repeats the call.
func (r *Replica) OpenBackup(minIndex uint64) (*BackupStream, error) {
	if !r.isServing() {
		return nil, r.newNotServingError()
	}
	if r.state.GetPosition().Index >= minIndex {
		_, stream, err := r.config.Disk.OpenSnapshot()
		if err != nil {
			return nil, err
		}
		return &BackupStream{stream, r, r.state}, nil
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

// GetVerifiedHeight returns the height of the last applied block that the next restore would keep, or 0 if it is unknown.
// It excludes the blocks that copies and volume snapshots have added while they waited.
func (r *Replica) GetVerifiedHeight() uint64 {
	applied, _ := r.getIncarnations()
	height := r.termSpans.FindLastHeightBefore((applied + 1).GetOffset())
	if r.lastService.Index > 0 {
		return min(height, r.lastService.Height)
	}
	return height
}

// EncodeTermSpans returns the encoded raftlog.TermSpans of the applied blocks, or nil if the replica has applied every
// restore that it knows of and awaits no other.
func (r *Replica) EncodeTermSpans() []byte {
	if applied, known := r.getIncarnations(); applied >= known && !r.GetStatus().AwaitsRestore {
		return nil
	}
	return r.termSpans.Encode()
}

// CanServeInTerm is false for the terms in which a group with too few original disks waits for a restore.
func CanServeInTerm(term uint64) bool { return !raftlog.IsUnverifiedTerm(term) }

package ledger

import "time"

// DiskStatus tells an operator whether a replica started on an empty or an old disk. recovery.Recovery does not use it.
type DiskStatus struct {
	// WasEmpty is set if this incarnation found neither a term nor the genesis mark.
	WasEmpty bool
	// StartIndex is the last log index that this incarnation found.
	StartIndex uint64
	// AcknowledgedIndices has, for each peer that last restarted under this replica's leadership, the last index
	// that it had acknowledged as durable. A lower StartIndex of that peer proves that its disk was old.
	AcknowledgedIndices map[string]uint64
	// OldestJobAge is how long the oldest disk job in progress has run.
	OldestJobAge time.Duration
}

// GetDiskStatus returns the replica's DiskStatus.
func (r *Replica) GetDiskStatus() DiskStatus {
	status := DiskStatus{AcknowledgedIndices: map[string]uint64{}, OldestJobAge: r.env.GetOldestDiskJobAge()}
	status.WasEmpty, status.StartIndex = r.recovery.GetDiskAtStart()
	for _, peer := range r.group.Peers {
		if r.indicesBeforeRestart[peer.Index] > 0 {
			status.AcknowledgedIndices[peer.Name] = r.indicesBeforeRestart[peer.Index]
		}
	}
	return status
}

// HasOriginalDisk reports whether the replica's disk certainly counts as an original in a poll.
func (r *Replica) HasOriginalDisk() bool { return r.recovery.HasOriginalDisk() }

// AcceptFirstStart makes the replica a member of a new ledger if token is its Status.FirstStartToken. The caller must
// have read token before the ledger's first start.
func (r *Replica) AcceptFirstStart(token uint64) {
	r.env.RunEvent(func() { r.recovery.AcceptFirstStart(token) })
}

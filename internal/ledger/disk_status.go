package ledger

import "time"

// DiskStatus tells an operator whether a replica started on an empty or an old disk. Recovery does not use it.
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
	status := r.recovery.diskAtStart
	status.AcknowledgedIndices = map[string]uint64{}
	for _, peer := range r.peers {
		if peer.indexBeforeRestart > 0 {
			status.AcknowledgedIndices[peer.name] = peer.indexBeforeRestart
		}
	}
	if len(r.diskJobStarts) > 0 {
		status.OldestJobAge = r.env.Elapsed() - r.diskJobStarts[0]
	}
	return status
}

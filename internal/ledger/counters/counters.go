// Package counters has the counters of one replica, which all of its parts increment.
package counters

// Counters only grow during a process's life.
type Counters struct {
	BlocksProposed      uint64
	BlocksApplied       uint64
	TransactionsApplied uint64
	// OverloadRefusals counts the transactions refused with ir.CodeOverloaded.
	OverloadRefusals uint64
	Elections        uint64
	LeaderChanges    uint64
	// Handovers counts this replica's attempts to give the leadership to a member with less load.
	Handovers    uint64
	LogSyncs     uint64
	StateCommits uint64
	Signatures   uint64
	Certificates uint64
	// SignatureTimeouts counts the certificates for which the preferred signers were too slow.
	SignatureTimeouts  uint64
	SnapshotsSent      uint64
	SnapshotsInstalled uint64
	DiskResets         uint64
	// MalformedFrames counts the frames that were undecodable or that the sender may not send.
	MalformedFrames uint64
}

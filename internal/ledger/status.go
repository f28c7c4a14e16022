package ledger

import "github.com/fallowmere/hopgate/ir"

// Role is a replica's part in the consensus.
type Role string

// Roles.
const (
	RoleRecovering Role = "recovering"
	RoleFollower   Role = "follower"
	RoleCandidate  Role = "candidate"
	RoleLeader     Role = "leader"
)

// Counters only grow during a process's life.
type Counters struct {
	BlocksProposed      uint64
	BlocksApplied       uint64
	TransactionsApplied uint64
	// OverloadRefusals counts the transactions refused with ir.CodeOverloaded.
	OverloadRefusals uint64
	Elections        uint64
	LeaderChanges    uint64
	LogSyncs         uint64
	StateCommits     uint64
	Signatures       uint64
	Certificates     uint64
	// SignatureTimeouts counts the certificates for which the preferred signers were too slow.
	SignatureTimeouts  uint64
	SnapshotsSent      uint64
	SnapshotsInstalled uint64
	DiskResets         uint64
	// MalformedFrames counts the frames that were undecodable or that the sender may not send.
	MalformedFrames uint64
}

// Status is a replica's own view of itself.
type Status struct {
	Role Role
	// Leader is true if the replica accepts transactions.
	Leader bool
	// LeaderName is empty if no leader is known.
	LeaderName      string
	Recovering      bool
	Term            uint64
	AppliedHeight   uint64
	AppliedTime     ir.Time
	CommittedHeight uint64
	// QuorumTime is 0 until the replica has heard from a quorum or a leader.
	QuorumTime ir.Time
	// ApplyLag is how long the oldest block that is not applied has been final.
	ApplyLag         ir.Duration
	UncommittedBytes int
	PendingBytes     int
	SubscriberCount  int
	Counters
}

// GetStatus returns the replica's status.
func (r *Replica) GetStatus() Status {
	status := Status{
		Role: RoleFollower, Leader: r.proposer.isActive, Recovering: !r.isServing(), Term: r.hardState.Term,
		AppliedHeight: r.applied.height, AppliedTime: r.applied.time, CommittedHeight: r.pipeline.deliveredHeight,
		ApplyLag: ir.Duration(r.getApplyLag().Milliseconds()), UncommittedBytes: r.proposer.uncommittedBytes,
		PendingBytes: r.pipeline.pendingBytes, SubscriberCount: len(r.subscribers), Counters: r.counters,
	}
	switch {
	case status.Recovering:
		status.Role = RoleRecovering
	case status.Leader:
		status.Role = RoleLeader
	case r.leader == nil:
		status.Role = RoleCandidate
	}
	if r.leader != nil {
		status.LeaderName = r.leader.name
	}
	if r.clock.isKnown {
		status.QuorumTime = ir.Time(r.getQuorumTime().Milliseconds())
	}
	return status
}

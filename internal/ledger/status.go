package ledger

import (
	"time"

	"github.com/fallowmere/hopgate/ir"
)

// Role is a replica's part in the consensus.
type Role string

// Roles.
const (
	RoleRecovering Role = "recovering"
	RoleFollower   Role = "follower"
	RoleCandidate  Role = "candidate"
	RoleLeader     Role = "leader"
)

// RecoveryWait is what a recovering replica waits for.
type RecoveryWait string

// Values of RecoveryWait.
const (
	// WaitMembers is for a leader, or for the answers of Status.SilentPeers.
	WaitMembers RecoveryWait = "members"
	// WaitOperator is for a forced recovery, because a majority of the disks are empty.
	WaitOperator RecoveryWait = "operator"
	WaitLeader   RecoveryWait = "leader"
	// WaitComparison is for a leader to compare the logs, which one of an earlier release never does.
	WaitComparison RecoveryWait = "comparison"
	// WaitTruncation is for all members to truncate their logs for a restore, which an earlier release never does.
	WaitTruncation RecoveryWait = "truncation"
	// WaitLog is for the leader's entries or snapshot.
	WaitLog RecoveryWait = "log"
	// WaitAgreement is for a majority that has this replica's state. See DigestStatus.
	WaitAgreement RecoveryWait = "agreement"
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
	// MinBlockTime is a lower bound of the next block's time, or 0 while QuorumTime is 0. After a restart or a
	// forward step, QuorumTime can be hours behind it for one finality delay.
	MinBlockTime ir.Time
	// ApplyLag is how long the oldest block that is not applied has been final, or has waited for a disk.
	// Of a leader's wait for barriers, only the current one counts.
	ApplyLag ir.Duration
	// TickInterval is that of GetNextTick.
	TickInterval     time.Duration
	UncommittedBytes int
	PendingBytes     int
	SubscriberCount  int
	// ForwardedAgents names the agents that reach this leader only through another member.
	ForwardedAgents []string
	// ClockOffset is the median of the members' wall clocks minus block time. It is 0 except on a leader
	// that has refused that step as too large. AcceptClockOffset makes the step.
	ClockOffset ir.Duration
	// OwnClockOffset is this replica's wall clock minus block time, or 0 while QuorumTime is 0.
	OwnClockOffset ir.Duration
	// RecoveryWait is empty unless Recovering is set.
	RecoveryWait RecoveryWait
	// SnapshotBytes is the received part of a snapshot that is not installed yet.
	SnapshotBytes uint64
	// SilentPeers names the members that do not answer this recovering replica's poll.
	SilentPeers []string
	// AcceptsRevisions is set on a waiting leader that takes the revisions of another ledger's restore.
	AcceptsRevisions bool
	Digests          DigestStatus
	// AwaitsRestore is set on a current replica of a group that has started with too few original disks.
	AwaitsRestore bool
	// AwaitsPermit is set on a leader that has refused the revision of its restore, because it lacks the permit.
	AwaitsPermit bool
	// Incarnation is the last restore that a current replica has applied.
	Incarnation ir.Incarnation
	// FirstStartToken is the argument of AcceptFirstStart, or 0 unless the replica waits on an empty disk.
	FirstStartToken uint64
	Counters
}

// GetStatus returns the replica's status.
func (r *Replica) GetStatus() Status {
	status := Status{
		Role: RoleFollower, Leader: r.isLeading(), Recovering: !r.isServing(), Term: r.hardState.Term,
		AppliedHeight: r.applied.height, AppliedTime: r.applied.time, CommittedHeight: r.pipeline.deliveredHeight,
		ApplyLag: ir.Duration(r.getReportedLag().Milliseconds()), UncommittedBytes: r.proposer.uncommittedBytes,
		PendingBytes: r.pipeline.pendingBytes, SubscriberCount: len(r.subscribers), Counters: r.counters,
		AcceptsRevisions: r.proposer.witnesses.acceptsRevisions(), Digests: r.getDigestStatus(),
		AwaitsRestore: r.isServing() && r.needsRestorePermit(), FirstStartToken: r.getFirstStartToken(),
		AwaitsPermit: r.proposer.permit.missing > 0,
	}
	if !status.Recovering {
		status.Incarnation, _ = r.getIncarnations()
	}
	switch {
	case status.Recovering:
		status.Role = RoleRecovering
		status.RecoveryWait, status.SilentPeers = r.getRecoveryWait()
	case status.Leader:
		status.Role = RoleLeader
		status.ForwardedAgents = r.listForwardedAgents()
	case r.leader == nil:
		status.Role = RoleCandidate
	}
	_, status.TickInterval = r.GetNextTick()
	if r.download != nil {
		status.SnapshotBytes = r.download.offset
	}
	if r.leader != nil {
		status.LeaderName = r.leader.name
	}
	if r.clock.isKnown {
		status.QuorumTime = ir.Time(r.getQuorumTime().Milliseconds())
		status.MinBlockTime = ir.Time(r.getLedgerTime().Milliseconds())
		status.ClockOffset = ir.Duration(r.clock.refusedStep.Round(time.Millisecond).Milliseconds())
		status.OwnClockOffset = ir.Duration((r.readWallClock() - r.getLedgerTime()).Milliseconds())
	}
	return status
}

// getReportedLag is getLocalApplyLag with the blocks that Raft has not delivered, because they are not on this
// replica's disk or, on a leader, not committed. An uncommitted barrier counts like a block of the same age.
func (r *Replica) getReportedLag() (lag time.Duration) {
	if r.clock.isKnown {
		lag = r.getLocalApplyLag()
	}
	if state := &r.proposer.proofReplication; state.barrierIndex != 0 {
		lag = max(lag, r.env.Elapsed()-state.proposedAt-r.config.FinalityDelay.Std())
	}
	if r.consensus.isWriting {
		lag = max(lag, r.env.Elapsed()-r.consensus.writeStartedAt)
	}
	if proposals := r.proposer.proposals; len(proposals) > 0 {
		lag = max(lag, r.getQuorumTime()-proposals[0].finalAt)
	}
	return lag
}

func (r *Replica) getRecoveryWait() (wait RecoveryWait, silentPeers []string) {
	switch {
	case r.node == nil && r.log != nil && r.recovery.answers != nil:
		if _, _, _, emptyCount := r.summarizePoll(); emptyCount >= r.majority {
			return WaitOperator, r.getSilentMembers()
		}
		if r.hasTruncated() && (len(r.getSilentMembers()) == 0 || r.config.ForceRecovery && r.canForceRecovery()) {
			return WaitTruncation, r.getSilentMembers()
		}
		return WaitMembers, r.getSilentMembers()
	case r.dispute.isReported:
		return WaitAgreement, nil
	case r.comparison.heldMessage != nil:
		return WaitComparison, nil
	case r.node != nil && r.leader == nil:
		return WaitLeader, nil
	}
	return WaitLog, nil
}

func (r *Replica) listForwardedAgents() (names []string) {
	for _, agent := range r.subscribers {
		if agent.proxy != nil {
			names = append(names, agent.name)
		}
	}
	return names
}

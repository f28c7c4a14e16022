package ledger

import (
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/counters"
	"github.com/fallowmere/hopgate/internal/ledger/digest"
	"github.com/fallowmere/hopgate/internal/ledger/recovery"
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

// maxElectionDuration exceeds the time from a campaign to the service of its winner.
const maxElectionDuration = 500 * time.Millisecond

// Status is a replica's own view of itself.
type Status struct {
	Role Role
	// witness.balancer.Leader is true if the replica accepts transactions.
	Leader bool
	// LeaderName is empty if no leader is known.
	LeaderName string
	// SuccessorName is set on a leader that has asked that member to campaign, and so admits nothing.
	SuccessorName string
	// IsElecting is set for up to maxElectionDuration after a change of the leader, until the replica knows one that may serve.
	IsElecting      bool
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
	// recovery.Wait is empty unless Recovering is set.
	RecoveryWait recovery.Wait
	// SnapshotBytes is the received part of a snapshot that is not installed yet.
	SnapshotBytes uint64
	// SilentPeers names the members that do not answer this recovering replica's poll.
	SilentPeers []string
	// AcceptsRevisions is set on a waiting leader that takes the revisions of another ledger's restore.
	AcceptsRevisions bool
	Digests          digest.Status
	// AwaitsRestore is set on a current replica of a group that has started with too few original disks.
	AwaitsRestore bool
	// AwaitsPermit is set on a leader that has refused the revision of its restore, because it lacks the permit.
	AwaitsPermit bool
	// Incarnation is the last restore that a current replica has applied.
	Incarnation ir.Incarnation
	// FirstStartToken is the argument of AcceptFirstStart, or 0 unless the replica waits on an empty disk.
	FirstStartToken uint64
	counters.Counters
}

// GetStatus returns the replica's status.
func (r *Replica) GetStatus() Status {
	status := Status{
		Role: RoleFollower, Leader: r.isLeading(), Recovering: !r.isServing(), Term: r.node.GetTerm(),
		AppliedHeight: r.applied.Height, AppliedTime: r.applied.Time, CommittedHeight: r.pipeline.deliveredHeight,
		ApplyLag: ir.Duration(r.getReportedLag().Milliseconds()), UncommittedBytes: r.proposer.uncommittedBytes,
		PendingBytes: r.pipeline.pendingBytes, SubscriberCount: r.subscribers.GetCount(), Counters: r.counters,
		AcceptsRevisions: r.proposer.witnesses.AcceptsRevisions(), Digests: r.digests.GetStatus(r.isServing()),
		AwaitsRestore: r.isServing() && r.permits.NeedsRestorePermit(), FirstStartToken: r.recovery.GetFirstStartToken(),
		AwaitsPermit: r.permits.IsMissing(),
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
		for _, route := range r.subscribers.ListRoutes() {
			if route.Proxy != nil {
				status.ForwardedAgents = append(status.ForwardedAgents, route.Name)
			}
		}
	case r.node.GetLeader() == nil:
		status.Role = RoleCandidate
	}
	_, status.TickInterval = r.GetNextTick()
	status.SnapshotBytes = r.downloader.GetProgress().Offset
	if r.node.GetLeader() != nil {
		status.LeaderName = r.node.GetLeader().Name
	}
	if h := &r.proposer.handover; h.isCampaignRequested {
		status.SuccessorName = h.successor.Name
	}
	status.IsElecting = !status.Recovering && !status.Leader && (r.node.GetLeader() == nil || r.node.IsLeader()) &&
		r.env.Elapsed() < r.leaderChangedAt+maxElectionDuration
	if r.clock.IsKnown() {
		status.QuorumTime = ir.Time(r.clock.GetQuorumTime().Milliseconds())
		status.MinBlockTime = ir.Time(r.clock.GetLedgerTime().Milliseconds())
		status.ClockOffset = ir.Duration(r.clock.GetRefusedStep().Round(time.Millisecond).Milliseconds())
		status.OwnClockOffset = ir.Duration((r.clock.ReadWallClock() - r.clock.GetLedgerTime()).Milliseconds())
	}
	return status
}

// getReportedLag is getLocalApplyLag with the blocks that Raft has not delivered, because they are not on this
// replica's disk or, on a leader, not committed. An uncommitted barrier counts like a block of the same age.
func (r *Replica) getReportedLag() (lag time.Duration) {
	if r.clock.IsKnown() {
		lag = r.getLocalApplyLag()
	}
	lag = max(lag, r.node.GetWriteAge(), r.proof.GetBarrierAge()-r.config.FinalityDelay.Std())
	if proposals := r.proposer.proposals; len(proposals) > 0 {
		lag = max(lag, r.clock.GetQuorumTime()-proposals[0].finalAt)
	}
	return lag
}

func (r *Replica) getRecoveryWait() (wait recovery.Wait, silentPeers []string) {
	switch wait, silentPeers = r.recovery.GetPollWait(); {
	case wait != "":
		return wait, silentPeers
	case r.digests.IsReported():
		return recovery.WaitAgreement, nil
	case r.matcher.AwaitsComparison():
		return recovery.WaitComparison, nil
	case r.node.IsJoined() && r.node.GetLeader() == nil:
		return recovery.WaitLeader, nil
	}
	return recovery.WaitLog, nil
}

// HasSubscriber reports whether the agent with name follows this replica, which then leads.
func (r *Replica) HasSubscriber(name string) bool { return r.subscribers.HasSubscriber(name) }

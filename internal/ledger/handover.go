package ledger

import (
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/fallowmere/hopgate/internal/ledger/balance"
)

// A handover is an ordinary election that the leader asks one follower to start. So the recovery rule's floor
// applies to its votes, and the read lease, which assumes nothing about the time of an election, holds across it.

const (
	// handoverTimeout is the time after which a leader whose successor has not campaigned continues.
	handoverTimeout = 600 * time.Millisecond
	// Placement reserves a leader's CPU on the first replica's machine. A ledger's first leader hands over to that
	// replica within placementPeriod of its own start.
	placementPeriod = 30 * time.Second
)

// handover is a leader's planned transfer of the leadership. While successor is set, the leader adds no block to its
// log, because a voter with a longer log would refuse the successor. It refuses transactions with ir.CodeNotLeader.
type handover struct {
	successor           *member
	isCampaignRequested bool
	timer               deadline
}

// updateFollowerProgress runs at each heartbeat tick.
func (r *Replica) updateFollowerProgress() {
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		follower := &r.members[id-1].follower
		follower.route.recordProgress(progress.Match, r.log.last.index, r.env.Elapsed())
		follower.isInSync = id != r.self.getRaftID() && progress.State == tracker.StateReplicate &&
			progress.Match >= r.election.commitAtTick && follower.silentTickCount <= 2
	})
	r.election.commitAtTick = r.hardState.Commit
}

// balanceRoles moves the leadership, or else one signer's role, away from a slow or busy machine.
func (r *Replica) balanceRoles() {
	if r.self.report.Machine == 0 || !r.isLeading() || r.handover.successor != nil {
		return
	}
	now := r.env.Elapsed()
	candidates := r.listCandidates(r.self, 0)
	index, cause := r.leaderBalancer.Decide(&r.self.report, candidates, now, r.env.Random())
	isNewLedger := r.hardState.Term == genesisTerm+1 && now < placementPeriod && r.counters.Handovers == 0
	if isNewLedger && candidates[0].CanKeepRoleOf(&r.self.report) {
		index, cause = 0, balance.CausePlacement
	}
	if cause != balance.CauseNone {
		r.startHandover(r.members[index], cause)
		return
	}
	signers := &r.certifier.preferredSigners
	for _, peer := range r.peers {
		if *signers&(1<<peer.index) == 0 {
			continue
		}
		candidates := r.listCandidates(peer, *signers)
		index, cause := peer.follower.signerBalancer.Decide(&peer.report, candidates, now, r.env.Random())
		if cause != balance.CauseNone {
			*signers ^= 1<<peer.index | 1<<index
			// The new signer learns of its role now, and the old one with its next frame.
			r.sendPing(r.members[index], false)
		}
	}
}

// listCandidates returns, by member index, the followers outside the bitmap excluded that could take holder's role.
// All members do the same work apart from their roles, so the difference of their CPU use is the role's cost.
func (r *Replica) listCandidates(holder *member, excluded uint32) []balance.Candidate {
	candidates := make([]balance.Candidate, len(r.members))
	for _, peer := range r.peers {
		if peer.follower.isInSync && excluded&(1<<peer.index) == 0 {
			cost := max(holder.report.Own-peer.report.Own, 0)
			candidates[peer.index] = balance.Candidate{Report: peer.report, Cost: cost}
		}
	}
	return candidates
}

func (r *Replica) startHandover(successor *member, cause balance.Cause) {
	own := &r.self.report
	r.env.Logger().Info("handing over the leadership", "ledger", r.config.Ledger, "successor", successor.name,
		"cause", cause, "idle_millicores", own.Idle, "network_delay", own.NetworkDelay, "local_delay", own.LocalDelay)
	r.counters.Handovers++
	r.flushProposals()
	r.handover.successor = successor
	r.setDeadline(&r.handover.timer, r.env.Elapsed()+handoverTimeout, (*Replica).endHandover)
}

func (r *Replica) endHandover() {
	r.handover.timer.stop()
	r.handover = handover{}
}

// advanceHandover makes the successor campaign once it has the whole log and that is committed. No submission then
// ends with an unknown result, unless this leader's own disk is behind.
func (r *Replica) advanceHandover() {
	h := &r.handover
	if h.successor == nil || h.isCampaignRequested || r.hardState.Commit < r.consensus.proposedIndex {
		return
	}
	if r.node.Status().Progress[h.successor.getRaftID()].Match >= r.hardState.Commit {
		h.isCampaignRequested = true
		r.requestCampaign(h.successor.getRaftID())
	}
}

// abandonLeadership makes the most advanced follower campaign at once, for a leader that cannot wait for a commit.
// The request follows the appends on the same connection.
func (r *Replica) abandonLeadership() {
	if r.node == nil || r.leader != r.self {
		return
	}
	r.flushProposals()
	r.processReady()
	var successor, bestMatch uint64
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		isResponsive := id != r.self.getRaftID() && r.members[id-1].follower.silentTickCount < 2
		if isResponsive && progress.State == tracker.StateReplicate && progress.Match > bestMatch {
			successor, bestMatch = id, progress.Match
		}
	})
	if successor != raft.None {
		r.requestCampaign(successor)
	}
}

func (r *Replica) requestCampaign(raftID uint64) {
	r.sendRaftMessage(&pb.Message{Type: pb.MsgTimeoutNow.Enum(), To: &raftID, Term: new(r.hardState.Term)})
}

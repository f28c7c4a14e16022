package ledger

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

const (
	heartbeatInterval = 200 * time.Millisecond
	// A follower campaigns after minElectionTimeout plus up to electionJitter of silence.
	minElectionTimeout = 700 * time.Millisecond
	electionJitter     = 500 * time.Millisecond
	// leaderLease is how long after the leader's last message a follower ignores pre-votes.
	leaderLease = 600 * time.Millisecond
	// maxSilentTickCount is the number of heartbeat ticks without a quorum after which a leader
	// steps down. A stalled process does not tick, so its own stall does not count.
	maxSilentTickCount = 7
	// maxStalledTickCount is the number of ticks after which a leader hands over if its own log
	// write has not ended while a majority has committed the entries. It cannot apply them.
	maxStalledTickCount = 10
	// maxUnwrittenVoteTickCount is that number for the first handover of a leader whose own vote is not written yet.
	maxUnwrittenVoteTickCount = 2
	// campaignStagger separates the members' campaigns when they all lose the leader at once.
	campaignStagger = 25 * time.Millisecond
	// campaignRetry is the mean delay of the first repeat of a campaign. Later ones back off.
	campaignRetry = 200 * time.Millisecond
	// A member that applies blocks later than maxAgentApplyLag would refuse every transaction as a leader. It leaves
	// its first skippedCampaignCount campaigns to the others.
	skippedCampaignCount = 3
	// maxSuccessorHeightLag is the number of blocks by which a preferred successor may be behind in applying.
	maxSuccessorHeightLag = 60
)

// election replaces Raft's ticks and its unseeded random timeouts.
type election struct {
	// timer is the election timer, or the heartbeat timer on a leader.
	timer deadline
	// campaignAt moves with every message of the leader; timer follows it lazily.
	campaignAt, leaseEnd time.Duration
	timeout              time.Duration
	campaignCount        int
	tickCount            uint64
	stalledTickCount     int
	// A leader has been behind a follower at the applied height tickHeight for unappliedTickCount ticks.
	tickHeight         uint64
	unappliedTickCount int
	// termLeader is the current term's leader. Unlike Replica.leader it outlasts a pre-vote, which a follower starts
	// when a snapshot's chunk delays the heartbeats.
	termLeader *member
	// preVoteMask has a bit for each member that has granted this candidate's last pre-vote. It is 0 in other roles.
	preVoteMask uint64
	// voteTransitEnd is the monotonic time until which this replica's written vote counts as pending.
	voteTransitEnd time.Duration

	probe  diskProbe
	growth logGrowth
	// hasShortTimeout is set while campaignAt and leaseEnd are those of a steady log.
	hasShortTimeout bool
	// lateTickCount counts a leader's consecutive late ticks. It last handed over for them in lateTerm.
	lateTickCount      int
	lateTerm           uint64
	nextLateHandoverAt time.Duration
	// roster names the subscribers of the last leader that has sent them.
	roster []string
}

func (r *Replica) startElectionTimer() {
	r.election.timeout = minElectionTimeout + r.drawDuration(electionJitter)
	// A group that starts together has no leader to wait for. PreVote protects one that exists.
	delay := time.Duration(1+r.self.index)*campaignStagger + r.drawDuration(campaignStagger)
	if r.config.isOnOtherHost(r.self.name, r.members[0].name) {
		// Placement has reserved a leader's CPU on the first member's host. That one may end its poll an interval later.
		delay += maxPollInterval
	}
	r.scheduleCampaign(delay)
}

func (r *Replica) scheduleCampaign(delay time.Duration) {
	r.election.campaignAt, r.election.hasShortTimeout = r.env.Elapsed()+delay, false
	r.setDeadline(&r.election.timer, r.election.campaignAt, (*Replica).handleElectionTimer)
}

// startFastElection reacts to a hint that the leader's process has ended. If the hint is wrong,
// the other followers' leases defeat the pre-vote.
func (r *Replica) startFastElection() {
	if r.election.leaseEnd == 0 {
		return
	}
	r.election.leaseEnd = 0
	r.scheduleCampaign(campaignStagger/5 + r.getCampaignStagger())
}

func (r *Replica) handleElectionTimer() {
	e, now := &r.election, r.env.Elapsed()
	if r.recordTimerLateness(now - e.timer.at); now < e.campaignAt {
		r.setDeadline(&e.timer, e.campaignAt, (*Replica).handleElectionTimer)
		return
	}
	if now-e.timer.at > heartbeatInterval {
		// This process stalled, so the leader's messages may be waiting in its queue.
		r.scheduleCampaign(heartbeatInterval)
		return
	}
	if e.probe.startWrite(r) {
		return
	}
	e.campaignCount++
	retry := min(time.Duration(e.campaignCount)*campaignRetry, minElectionTimeout)
	r.scheduleCampaign(retry/2 + r.drawDuration(retry))
	if !r.recovery.isCurrent && e.campaignCount > 1 {
		r.repeatPoll()
	}
	isYielding := (r.getApplyLag() > maxAgentApplyLag || r.isDrained()) && e.campaignCount <= skippedCampaignCount
	if !r.log.last.isBefore(r.recovery.floor) && !isYielding && !r.hasPendingVote() {
		r.counters.Elections++
		r.requestPreVotes()
	}
}

// startCampaign delivers a message that makes Raft campaign. Raft first searches every committed entry that is not
// applied for a change of the membership. The log has no such entries, so it is not read.
func (r *Replica) startCampaign(message *pb.Message) {
	r.log.omitsData = true
	r.step(message)
	r.log.omitsData = false
}

// isElectionMessageAllowed applies the leader's lease and the recovery rule's floor.
func (r *Replica) isElectionMessageAllowed(message *pb.Message) bool {
	if message.GetType() == pb.MsgTimeoutNow {
		return !r.log.last.isBefore(r.recovery.floor)
	}
	if message.GetType() == pb.MsgPreVote &&
		(r.leader == r.self || r.env.Elapsed() < r.election.leaseEnd || r.hasPendingVote()) {
		return false
	}
	candidate := logPosition{term: message.GetLogTerm(), index: message.GetIndex()}
	if candidate.isBefore(r.recovery.floor) {
		return false
	}
	if message.GetTerm() > r.hardState.Term && !candidate.isBefore(r.log.last) && r.leader != r.self {
		// The candidate gets this vote, and time to win before this replica competes with it.
		r.election.campaignAt = max(r.election.campaignAt, r.env.Elapsed()+campaignRetry+r.drawDuration(campaignRetry))
	}
	return true
}

// handleLeaderChange runs when the leader, the term or the Raft role has changed.
func (r *Replica) handleLeaderChange(leaderID uint64) {
	wasLeader := r.leader == r.self
	r.leader, r.proof.leaderIndex = nil, 0
	r.election.preVoteMask, r.election.growth = 0, logGrowth{}
	if leaderID != raft.None {
		r.leader = r.members[leaderID-1]
		r.election.termLeader = r.leader
		r.reportRunning()
		r.balancer.recordLeaderChange(r.env.Elapsed())
		r.counters.LeaderChanges++
		r.env.Logger().Info("new leader", "ledger", r.config.Ledger, "leader", r.leader.name, "term", r.hardState.Term)
	}
	r.certifier.isSignerRequested = false
	if wasLeader {
		r.stopLeading()
		r.scheduleCampaign(r.election.timeout)
	}
	if r.leader == r.self {
		if getHistory(r.hardState.Term) > 0 {
			// A peer may have abandoned its log under another leader, so only its frameRunning counts.
			for _, peer := range r.peers {
				peer.servingIncarnation = 0
			}
		}
		r.election.campaignCount, r.election.unappliedTickCount, r.election.lateTickCount = 0, 0, 0
		r.election.leaseEnd = 0
		r.consensus.readContext = 0
		r.consensus.proposedIndex, r.proof.termStartIndex = r.log.last.index, r.log.last.index
		r.election.timer.stop()
		r.setDeadline(&r.election.timer, r.env.Elapsed()+heartbeatInterval, (*Replica).handleHeartbeatTimer)
		r.updateQuorumClock()
	}
	r.reads.resetRetries()
	r.notifyWatchers()
}

// stopLeading drops everything that only a leader has.
func (r *Replica) stopLeading() {
	r.clock.isMedian, r.clock.refusedStep = false, 0
	for _, peer := range r.peers {
		r.stopUpload(peer)
		peer.follower = followerState{}
	}
	r.certifier.publications = nil
	r.stopProposer()
	r.redirectSubscribers()
}

func (r *Replica) handleHeartbeatTimer() {
	lateness := r.env.Elapsed() - r.election.timer.at
	r.recordTimerLateness(lateness)
	r.setDeadline(&r.election.timer, r.env.Elapsed()+heartbeatInterval, (*Replica).handleHeartbeatTimer)
	activeCount := 1
	for _, peer := range r.peers {
		peer.follower.silentTickCount++
		if peer.follower.silentTickCount <= r.getMaxSilentTickCount() {
			activeCount++
		}
		r.checkUpload(peer)
		r.reportCatchUp(peer)
	}
	if activeCount < r.majority {
		// The first check clears Raft's activity flags, so that the second one fails.
		r.stepLocal(pb.MsgCheckQuorum)
		r.stepLocal(pb.MsgCheckQuorum)
		return
	}
	if r.consensus.isWriting && r.hardState.Commit > r.consensus.writtenIndex {
		r.election.stalledTickCount++
		if count := r.election.stalledTickCount; count%maxStalledTickCount == 0 ||
			count == maxUnwrittenVoteTickCount && !hasSameVote(r.consensus.writtenState, r.hardState) {
			r.handOverAfterStall("a log write")
		}
	}
	r.checkApplyProgress()
	r.checkTickLateness(lateness)
	r.balancer.handleTick(r)
	r.shareRoster()
	r.reportProvenIndex()
	r.updateQuorumClock()
	r.stepLocal(pb.MsgBeat)
	r.election.tickCount++
	if r.election.tickCount%2 == 0 {
		r.keepSubscribersAlive()
	}
}

// checkApplyProgress hands over once a leader has applied no block for maxStalledTickCount ticks, in each of which
// a responsive follower had applied a later one. The wait for a barrier does not count: a successor would wait too,
// and stalledTickCount covers the leader's own write of it.
func (r *Replica) checkApplyProgress() {
	e := &r.election
	isBehind := slices.ContainsFunc(r.peers, func(peer *member) bool {
		return peer.follower.silentTickCount <= maxSilentTickCount && peer.appliedHeight > r.applied.height
	})
	isWaiting := len(r.pipeline.blocks) > 0 && r.needsStoredProof(r.pipeline.blocks[0])
	if !isBehind || isWaiting || e.tickHeight != r.applied.height {
		e.tickHeight, e.unappliedTickCount = r.applied.height, 0
		return
	}
	if e.unappliedTickCount++; e.unappliedTickCount%maxStalledTickCount == 0 {
		r.handOverAfterStall("applying")
	}
}

func (r *Replica) handOverAfterStall(operation string) {
	r.env.Logger().Warn("handing over the leadership because "+operation+" is stalled", "ledger", r.config.Ledger)
	r.handOverLeadership()
}

// handOverLeadership proposes the open block and makes the most advanced follower campaign at
// once, or the next one if that is far behind in applying. The request follows the appends on the same connection.
func (r *Replica) handOverLeadership() {
	if r.node == nil || r.leader != r.self {
		return
	}
	r.proposer.flushProposals()
	r.processReady()
	var successor, bestRank, bestHeight uint64
	isStalled := max(r.election.unappliedTickCount, r.election.stalledTickCount) >= maxStalledTickCount
	isUploadStalled := slices.ContainsFunc(r.peers, func(peer *member) bool {
		upload := peer.follower.upload
		return upload != nil && upload.readTickCount >= maxUploadSilentTickCount
	})
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		peer, rank := r.members[id-1], progress.Match
		if isUploadStalled { // No follower reports the same fault, so the members lead in round-robin order.
			rank = uint64((r.self.index - peer.index + len(r.members)) % len(r.members))
		}
		if peer.appliedHeight+maxSuccessorHeightLag >= r.applied.height {
			rank += r.log.last.index
		}
		if isStalled { // Another member may be stalled at about this one's height, or in writing its log.
			rank = peer.appliedHeight + progress.Match
		}
		isResponsive := progress.State == tracker.StateReplicate && peer.follower.silentTickCount < 2
		if peer != r.self && isResponsive && (rank > bestRank || rank == bestRank && peer.appliedHeight > bestHeight) {
			successor, bestRank, bestHeight = id, rank, peer.appliedHeight
		}
	})
	if successor != raft.None {
		r.requestCampaign(successor)
	}
}

func (r *Replica) requestCampaign(raftID uint64) {
	r.sendRaftMessage(&pb.Message{Type: pb.MsgTimeoutNow.Enum(), To: &raftID, Term: new(r.hardState.Term)})
}

// Package election decides when a replica campaigns, whom it lets campaign, and when a leader must hand over.
package election

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fallowmere/hopgate/internal/ledger/consensus"
	"github.com/fallowmere/hopgate/internal/ledger/counters"
	"github.com/fallowmere/hopgate/internal/ledger/eventloop"
	"github.com/fallowmere/hopgate/internal/ledger/group"
	"github.com/fallowmere/hopgate/internal/ledger/raftlog"
)

const (
	// A follower campaigns after minElectionTimeout plus up to electionJitter of silence.
	minElectionTimeout = 700 * time.Millisecond
	electionJitter     = 500 * time.Millisecond
	// leaderLease is how long after the leader's last message a follower ignores pre-votes.
	leaderLease = 600 * time.Millisecond
	// campaignStagger separates the members' campaigns when they all lose the leader at once.
	campaignStagger = 25 * time.Millisecond
	// campaignRetry is the mean delay of the first repeat of a campaign. Later ones back off.
	campaignRetry = 200 * time.Millisecond
	// An unfit member leaves its first skippedCampaignCount campaigns to the others.
	skippedCampaignCount = 3
)

// Candidate is what an election needs of its replica.
type Candidate struct {
	// GetFloor returns the recovery rule's floor. No log that is behind it campaigns or gets a vote.
	GetFloor func() raftlog.Position
	// IsUnfit reports whether the replica would lead badly.
	IsUnfit func() bool
	// HandleRetry precedes each campaign after the first.
	HandleRetry func()
	// HandleTick runs once per group.HeartbeatInterval on a leader.
	HandleTick func(lateness time.Duration)
}

// Election replaces Raft's ticks and its unseeded random timeouts.
type Election struct {
	env       *eventloop.Loop
	group     *group.Group
	counters  *counters.Counters
	node      *consensus.Node
	log       *raftlog.Log
	candidate Candidate

	// timer is the election timer, or the heartbeat timer on a leader.
	timer eventloop.Deadline
	// campaignAt moves with every message of the leader; timer follows it lazily.
	campaignAt, leaseEnd time.Duration
	timeout              time.Duration
	campaignCount        int
	// preVoteMask has a bit for each member that has granted this candidate's last pre-vote. It is 0 in other roles.
	preVoteMask uint64
	// voteTransitEnd is the monotonic time until which this replica's written vote counts as pending.
	voteTransitEnd time.Duration

	// probeTimeoutAt is the campaignAt at the start of the disk's probe, or 0 before that.
	probeTimeoutAt time.Duration
	// hasShortTimeout is set while campaignAt and leaseEnd are those of a steady log.
	hasShortTimeout bool
}

// New returns the election of node, whose log it only reads.
func New(
	env *eventloop.Loop, members *group.Group, counts *counters.Counters, node *consensus.Node, log *raftlog.Log, candidate Candidate,
) *Election {
	return &Election{env: env, group: members, counters: counts, node: node, log: log, candidate: candidate}
}

// Start schedules the first campaign of a node that has just joined, extraDelay later than usual.
func (e *Election) Start(extraDelay time.Duration) {
	e.timeout = minElectionTimeout + e.env.DrawDuration(electionJitter)
	// A group that starts together has no leader to wait for. PreVote protects one that exists.
	delay := time.Duration(1+e.group.Self.Index)*campaignStagger + e.env.DrawDuration(campaignStagger)
	e.scheduleCampaign(delay + extraDelay)
}

func (e *Election) scheduleCampaign(delay time.Duration) {
	e.campaignAt, e.hasShortTimeout = e.env.Elapsed()+delay, false
	e.env.SetDeadline(&e.timer, e.campaignAt, e.handleElectionTimer)
}

// StartFastElection reacts to a hint that the leader's process has ended. If the hint is wrong,
// the other followers' leases defeat the pre-vote.
func (e *Election) StartFastElection() {
	if e.leaseEnd == 0 {
		return
	}
	e.leaseEnd = 0
	e.scheduleCampaign(campaignStagger/5 + e.getCampaignStagger())
}

func (e *Election) handleElectionTimer() {
	now := e.env.Elapsed()
	if e.recordTimerLateness(now - e.timer.GetTime()); now < e.campaignAt {
		e.env.SetDeadline(&e.timer, e.campaignAt, e.handleElectionTimer)
		return
	}
	if now-e.timer.GetTime() > group.HeartbeatInterval {
		// This process stalled, so the leader's messages may be waiting in its queue.
		e.scheduleCampaign(group.HeartbeatInterval)
		return
	}
	if e.startDiskProbe() {
		return
	}
	e.campaignCount++
	retry := min(time.Duration(e.campaignCount)*campaignRetry, minElectionTimeout)
	e.scheduleCampaign(retry/2 + e.env.DrawDuration(retry))
	if e.campaignCount > 1 {
		e.candidate.HandleRetry()
	}
	isYielding := e.candidate.IsUnfit() && e.campaignCount <= skippedCampaignCount
	if !e.log.GetLast().IsBefore(e.candidate.GetFloor()) && !isYielding && !e.hasPendingVote() {
		e.counters.Elections++
		e.requestPreVotes()
	}
}

// IsMessageAllowed applies the leader's lease and the recovery rule's floor.
func (e *Election) IsMessageAllowed(message *pb.Message) bool {
	if message.GetType() == pb.MsgTimeoutNow {
		return !e.log.GetLast().IsBefore(e.candidate.GetFloor())
	}
	if message.GetType() == pb.MsgPreVote &&
		(e.node.IsLeader() || e.env.Elapsed() < e.leaseEnd || e.hasPendingVote()) {
		return false
	}
	candidate := raftlog.Position{Term: message.GetLogTerm(), Index: message.GetIndex()}
	if candidate.IsBefore(e.candidate.GetFloor()) {
		return false
	}
	if message.GetTerm() > e.node.GetTerm() && !candidate.IsBefore(e.log.GetLast()) && !e.node.IsLeader() {
		// The candidate gets this vote, and time to win before this replica competes with it.
		e.campaignAt = max(e.campaignAt, e.env.Elapsed()+campaignRetry+e.env.DrawDuration(campaignRetry))
	}
	return true
}

// HandleLeaderChange follows each change of the node's leader, term or role.
func (e *Election) HandleLeaderChange(wasLeader bool) {
	if e.preVoteMask = 0; wasLeader {
		e.scheduleCampaign(e.timeout)
	}
	if e.node.IsLeader() {
		e.campaignCount, e.leaseEnd = 0, 0
		e.timer.Stop()
		e.env.SetDeadline(&e.timer, e.env.Elapsed()+group.HeartbeatInterval, e.handleHeartbeatTimer)
	}
}

func (e *Election) handleHeartbeatTimer() {
	lateness := e.env.Elapsed() - e.timer.GetTime()
	e.recordTimerLateness(lateness)
	e.env.SetDeadline(&e.timer, e.env.Elapsed()+group.HeartbeatInterval, e.handleHeartbeatTimer)
	e.candidate.HandleTick(lateness)
}

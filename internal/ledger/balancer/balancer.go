// Package balancer moves a ledger's leadership and its signers away from busy or drained machines.
package balancer

import (
	"cmp"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/balance"
	"github.com/fallowmere/hopgate/internal/ledger/certify"
	"github.com/fallowmere/hopgate/internal/ledger/consensus"
	"github.com/fallowmere/hopgate/internal/ledger/group"
	"github.com/fallowmere/hopgate/internal/ledger/proof"
	"github.com/fallowmere/hopgate/internal/ledger/subscription"
	"github.com/fallowmere/hopgate/internal/wire"
)

// A leader that has work asks its followers on other hosts for their load once a second, and hands over when package
// balance says so. A ledger on one host sends none of these frames, and an idle one neither.

const (
	loadQueryTickCount = 5
	// A late leader asks at every tick, maxExtraQueryCount times. It regains one such query per regular one on time.
	maxExtraQueryCount = 10
	// networkDelayTickCount is the time constant of the usual round trip.
	networkDelayTickCount = 40
	// A leader that has been late or saturated for stayLogInterval logs why it stays.
	stayLogInterval = 5 * time.Second
)

// Flags of a group.FrameLoadQuery.
const (
	// queryPeers asks for the round trips to the other members. A leader's long round trips do not show which end is slow.
	queryPeers byte = 1 << iota
	// querySuccessor tells the receiver to connect to the other members and to the roster, because it is about to lead.
	// The receiver passes the flag on to those members, which then count its election as a move.
	querySuccessor
)

// Parts is what a balancer uses. It only reads Node and Proof, and changes only the preferred signers of Certifier.
type Parts struct {
	Node        *consensus.Node
	Proof       *proof.Proof
	Certifier   *certify.Certifier
	Subscribers *subscription.Hub
	// IsRemote reports whether peer runs on another host.
	IsRemote func(peer *group.Member) bool
	// HasOwnHost returns balance.Report.HasOwnHost.
	HasOwnHost func() bool
	// GetApplyDelay returns how long a final block has not been ready to apply.
	GetApplyDelay func() time.Duration
}

// Leader is the state of a leader at a heartbeat tick.
type Leader struct {
	// CanHandOver is set if it serves and holds no transactions.
	CanHandOver, IsDrained bool
	// HasLoadFrames is false while a member may be of a release that lacks them.
	HasLoadFrames bool
	// IsLate is set if a block waits for it.
	IsLate bool
	// BlockDelay is how long its oldest block that is not applied has been final.
	BlockDelay time.Duration
}

// Balancer is a replica's part in moving the leadership.
type Balancer struct {
	env   actor.Environment
	group *group.Group
	loads Loads
	parts Parts

	sampler balance.Sampler
	policy  balance.Balancer
	history balance.History
	// lastWriteDuration is that of the log write that ended at the monotonic time lastWriteAt.
	lastWriteDuration, lastWriteAt time.Duration
	// tickCommit is a leader's commit index at its previous tick.
	tickCommit uint64
	// successor gets the leadership at the next tick at which it is current, before successorExpiresAt.
	successor          *group.Member
	successorExpiresAt time.Duration
	// An election of announcedSuccessor before the monotonic time announcementExpiresAt is a move.
	announcedSuccessor    *group.Member
	announcementExpiresAt time.Duration
	// blockDelay is the longest one since the previous tick.
	blockDelay        time.Duration
	usualNetworkDelay time.Duration
	extraQueryCount   int
	// impairedDuration is the time for which the leader has been late or saturated, less the time for which it has not.
	impairedDuration, tickAt time.Duration
}

// New returns a balancer that has seen no leader.
func New(env actor.Environment, members *group.Group, loads Loads, parts Parts) *Balancer {
	return &Balancer{env: env, group: members, loads: loads, parts: parts}
}

// RecordLogWrite follows each log write.
func (b *Balancer) RecordLogWrite(duration time.Duration) {
	b.lastWriteDuration, b.lastWriteAt = duration, b.env.Elapsed()
}

// RecordBlockDelay reports the time from a block's finality to its Apply or its certificate on a leader.
func (b *Balancer) RecordBlockDelay(delay time.Duration) { b.blockDelay = max(b.blockDelay, delay) }

// IsOverloaded reports whether the machines of a leader and of most of its followers lack CPU.
func (b *Balancer) IsOverloaded() bool {
	own := balance.Report{Load: b.env.GetLoad()}
	return own.IsOverloaded(b.listCandidates(b.group.Peers, 0))
}

// RecordWork reports the statemachine.Result.Work of a block that a leader has applied.
func (b *Balancer) RecordWork(work int) { b.history.AddWork(work) }

// RecordLeaderChange counts an announced leader against the rate of moves, so that all members agree on what is left.
func (b *Balancer) RecordLeaderChange(now time.Duration) {
	if b.parts.Node.GetLeader() == b.announcedSuccessor && now < b.announcementExpiresAt {
		b.policy.RecordMove(now)
	}
	b.policy.RecordTakeover(now)
	b.successor, b.announcedSuccessor, b.blockDelay, b.impairedDuration, b.tickAt = nil, nil, 0, 0, now
}

// recordAnnouncement allows for the wait until successor is current, and for the handover.
func (b *Balancer) recordAnnouncement(successor *group.Member) {
	b.announcedSuccessor, b.announcementExpiresAt = successor, b.env.Elapsed()+3*balance.MaxSampleAge
}

// getLocalDelay returns how long the replica's log write takes, or how long a final block has not been ready to apply.
func (b *Balancer) getLocalDelay() (delay time.Duration) {
	now := b.env.Elapsed()
	if now-b.lastWriteAt < balance.MaxSampleAge {
		delay = b.lastWriteDuration
	}
	return max(delay, b.parts.Node.GetWriteAge(), b.parts.GetApplyDelay())
}

// getMajorityRoundTrip returns the round-trip time to the nearest peers that form a majority with the replica.
func (b *Balancer) getMajorityRoundTrip(getDelay func(*balance.RoundTrip, time.Duration) time.Duration) time.Duration {
	delays := make([]time.Duration, len(b.group.Peers))
	for index, peer := range b.group.Peers {
		delays[index] = getDelay(&b.loads[peer.Index].roundTrip, b.env.Elapsed())
	}
	slices.Sort(delays)
	return delays[b.group.Majority-2]
}

func (b *Balancer) sampleLoad(networkDelay time.Duration) balance.Report {
	return b.sampler.AddSample(b.env.GetLoad(), networkDelay, b.getLocalDelay(), b.env.Elapsed())
}

func (b *Balancer) sendQuery(peer *group.Member, flags byte) {
	b.env.Send(peer.Name, append(b.group.StartFrame(peer, group.FrameLoadQuery, 1), flags))
}

// ReceiveQuery handles a group.FrameLoadQuery. A replica that cannot lead does not answer.
func (b *Balancer) ReceiveQuery(peer *group.Member, reader *wire.Reader, canLead, hasRulesV5 bool) error {
	flags := reader.Byte()
	if err := reader.Finish(); err != nil || !canLead {
		return err
	}
	var networkDelay time.Duration
	if flags != 0 && peer == b.parts.Node.GetLeader() {
		networkDelay = b.getMajorityRoundTrip((*balance.RoundTrip).GetLatestDelay)
		for _, other := range b.group.Peers {
			if other != peer {
				b.sendQuery(other, flags&querySuccessor)
			}
		}
		if flags&querySuccessor != 0 {
			b.recordAnnouncement(b.group.Self)
			b.parts.Subscribers.SendStatusToRoster()
			return nil
		}
	} else if flags&querySuccessor != 0 {
		b.recordAnnouncement(peer)
	}
	report := b.sampleLoad(networkDelay)
	b.env.Send(peer.Name, report.Append(b.group.StartFrame(peer, group.FrameLoadReport, 0), hasRulesV5))
	return nil
}

// HandleTick runs at each heartbeat tick of a leader. It returns the member to hand over to now, or nil.
func (b *Balancer) HandleTick(leader Leader) *group.Member {
	now, successor, previousCommit := b.env.Elapsed(), b.successor, b.tickCommit
	blockDelay := max(b.blockDelay, leader.BlockDelay)
	b.successor, b.tickCommit, b.blockDelay = nil, b.parts.Node.GetCommitIndex(), 0
	if leader.IsDrained && leader.CanHandOver {
		return b.chooseDrainSuccessor(b.listCurrentFollowers(previousCommit), leader.HasLoadFrames)
	}
	hasWork := b.parts.Node.GetTimeSinceAppend() < balance.MaxSampleAge || leader.IsLate
	if !slices.ContainsFunc(b.group.Peers, b.parts.IsRemote) || !hasWork || !leader.CanHandOver || !leader.HasLoadFrames {
		return nil
	}
	own := b.sampleLoad(b.getMajorityRoundTrip((*balance.RoundTrip).GetDelay))
	latestRoundTrip := b.getMajorityRoundTrip((*balance.RoundTrip).GetLatestDelay)
	own.HasOwnHost = b.parts.HasOwnHost()
	own.WorkDelay = max(blockDelay, latestRoundTrip-b.usualNetworkDelay)
	b.usualNetworkDelay += (own.NetworkDelay - b.usualNetworkDelay) / networkDelayTickCount
	usualUtilization, usualOwnCores := b.history.AddLoad(own.Load, now)
	own.ExcessUtilization = own.Utilization - usualUtilization
	followers := b.listCurrentFollowers(previousCommit)
	candidates := b.listCandidates(followers, usualOwnCores)
	if b.parts.Node.GetTickCount()%loadQueryTickCount == 0 {
		// The queries' headers announce the move.
		b.parts.Certifier.SetPreferredSigners(moveSigner(b.parts.Certifier.GetPreferredSigners(), candidates, b.env.Random()))
		if b.queryFollowers(&own, latestRoundTrip); !own.IsLate() {
			b.extraQueryCount = max(b.extraQueryCount-1, 0)
		}
	} else if own.IsLate() && b.extraQueryCount < maxExtraQueryCount {
		b.extraQueryCount++
		b.queryFollowers(&own, latestRoundTrip)
	}
	b.logStay(&own, len(followers), candidates)
	if slices.Contains(followers, successor) {
		return successor
	}
	// A leader that lacks CPU reads its followers' frames in bursts. The ticks between those say nothing about them.
	if successor != nil && now < b.successorExpiresAt {
		b.successor = successor
		return nil
	}
	if len(followers) == 0 {
		return nil
	}
	if index, cause := b.policy.Decide(&own, candidates, now, b.env.Random()); cause != balance.CauseNone {
		b.successor, b.successorExpiresAt = b.group.Members[index], now+balance.MaxSampleAge
		b.env.Logger().Info("handing over the leadership", "ledger", b.group.Ledger, "successor", b.successor.Name, "cause", cause,
			"utilization", own.Utilization, "successor_utilization", b.loads[b.successor.Index].report.Utilization,
			"excess_utilization", own.ExcessUtilization, "stolen_fraction", own.StolenFraction, "run_queue_ratio", own.RunQueueRatio,
			"network_delay", own.NetworkDelay, "local_delay", own.LocalDelay, "work_delay", own.WorkDelay)
		b.parts.Subscribers.SendRoster(b.successor)
		b.sendQuery(b.successor, querySuccessor)
		b.recordAnnouncement(b.successor)
		if own.IsSeverelyLate() { // The successor's connections are not worth a tick.
			successor, b.successor = b.successor, nil
			return successor
		}
	}
	return nil
}

// listCandidates returns those of followers that can replace a leader whose process needs ownCores.
func (b *Balancer) listCandidates(followers []*group.Member, ownCores float64) (candidates []balance.Candidate) {
	now := b.env.Elapsed()
	for _, peer := range followers {
		if load := &b.loads[peer.Index]; now < load.expiresAt && b.parts.IsRemote(peer) {
			candidate := balance.Candidate{Report: load.report, ID: peer.Index}
			candidate.NetworkDelay = cmp.Or(load.report.NetworkDelay, load.roundTrip.GetDelay(now))
			candidates = append(candidates, candidate)
		}
	}
	balance.SetLeadershipCosts(candidates, ownCores)
	return candidates
}

func (b *Balancer) queryFollowers(own *balance.Report, latestRoundTrip time.Duration) {
	var flags byte
	if own.NetworkDelay > balance.NetworkTolerance || latestRoundTrip >= balance.MinLateDelay {
		flags = queryPeers
	}
	for _, peer := range b.group.Peers {
		if b.parts.IsRemote(peer) {
			b.sendQuery(peer, flags)
		}
	}
}

// logStay explains a leader that is late or saturated, and has not moved.
func (b *Balancer) logStay(own *balance.Report, followerCount int, candidates []balance.Candidate) {
	now := b.env.Elapsed()
	step := min(now-b.tickAt, time.Second)
	if b.tickAt = now; !own.IsLate() && !own.IsSaturated() {
		step = -step
	}
	if b.impairedDuration = max(b.impairedDuration+step, 0); b.impairedDuration < stayLogInterval {
		return
	}
	b.impairedDuration = 0
	reason := "the cause has not persisted"
	switch _, cause := balance.ChooseTarget(own, candidates, b.env.Random()); {
	case followerCount == 0:
		reason = "too few followers are current"
	case len(candidates) == 0:
		reason = "no current follower has reported its load"
	case cause == balance.CauseNone:
		reason = "no follower is better"
	case b.policy.GetFreeMoveCount(now) <= 1:
		reason = "the rate of moves is at its limit"
	}
	var followers []string
	for _, candidate := range candidates {
		followers = append(followers, b.group.Members[candidate.ID].Name+": "+candidate.String())
	}
	b.env.Logger().Info("keeping the leadership of a late or saturated replica", "ledger", b.group.Ledger, "reason", reason,
		"work_delay", own.WorkDelay, "load", own.String(), "followers", followers)
}

// moveSigner replaces at most one of the bitmap signers by a follower on a better machine. A signer on a busy one is
// often the last of a certificate, but seldom late enough for its timeout. The move costs nothing, so its
// cause need not persist.
func moveSigner(signers uint32, followers []balance.Candidate, random balance.Random) uint32 {
	var spares []balance.Candidate
	for _, follower := range followers {
		if signers&(1<<follower.ID) == 0 {
			spares = append(spares, balance.Candidate{Report: follower.Report, ID: follower.ID})
		}
	}
	for _, follower := range followers {
		if signers&(1<<follower.ID) == 0 {
			continue
		}
		if index, cause := balance.ChooseTarget(&follower.Report, spares, random); cause != balance.CauseNone {
			return signers ^ (1<<follower.ID | 1<<index)
		}
	}
	return signers
}

// listCurrentFollowers returns the responsive followers that have the log up to minIndex. It returns none if an
// election would need this leader's vote, or if a successor might wait for the witnesses.
func (b *Balancer) listCurrentFollowers(minIndex uint64) (followers []*group.Member) {
	responsiveCount := 0
	b.parts.Node.VisitProgress(func(peer *group.Member, progress consensus.Progress) {
		if peer != b.group.Self && b.parts.Node.GetFollower(peer).SilentTickCount <= consensus.ShortSilentTickCount {
			responsiveCount++
			if progress.IsReplicating && progress.Match >= minIndex {
				followers = append(followers, peer)
			}
		}
	})
	if responsiveCount < b.group.Majority || b.parts.Proof.RequiresBarriers() {
		return nil
	}
	return followers
}

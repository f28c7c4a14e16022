package ledger

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/fallowmere/hopgate/internal/balance"
	"github.com/fallowmere/hopgate/internal/wire"
)

// A leader that has work asks its followers on other hosts for their load once a second, and hands over when package
// balance says so. A ledger on one host sends none of these frames, and an idle one neither.

const loadQueryTickCount = 5

// Flags of a frameLoadQuery.
const (
	// queryPeers asks for the round trips to the other members. A leader's long round trips do not show which end is slow.
	queryPeers byte = 1 << iota
	// querySuccessor tells the receiver to connect to the other members and to the roster, because it is about to lead.
	querySuccessor
)

// memberLoad is what a replica knows of a member's load.
type memberLoad struct {
	roundTrip balance.RoundTrip
	report    balance.Report
	// expiresAt is the monotonic time until which report counts.
	expiresAt time.Duration
}

// leaderBalancer is a replica's part in moving the leadership. Its methods take the replica that owns it.
type leaderBalancer struct {
	sampler balance.Sampler
	policy  balance.Balancer
	// lastWriteDuration is that of the log write that ended at the monotonic time lastWriteAt.
	lastWriteDuration, lastWriteAt time.Duration
	// tickCommit is a leader's commit index at its previous tick.
	tickCommit uint64
	// successor gets the leadership at the next tick.
	successor *member
}

// recordLeaderChange counts every new leader against the rate of moves, so that all members agree on what is left.
func (b *leaderBalancer) recordLeaderChange(now time.Duration) {
	b.policy.RecordMove(now)
	b.successor = nil
}

// getLocalDelay returns how long the replica's log write takes, or how long a final block has not been ready to apply.
func (b *leaderBalancer) getLocalDelay(r *Replica) (delay time.Duration) {
	now := r.env.Elapsed()
	if now-b.lastWriteAt < balance.MaxSampleAge {
		delay = b.lastWriteDuration
	}
	if r.consensus.isWriting {
		delay = max(delay, now-r.consensus.writeStartedAt)
	}
	if r.clock.isKnown && !r.isHeadReady() {
		delay = max(delay, r.getLocalApplyLag())
	}
	return delay
}

// getMajorityRoundTrip returns the round-trip time to the nearest peers that form a majority with the replica.
func (b *leaderBalancer) getMajorityRoundTrip(r *Replica) time.Duration {
	delays := make([]time.Duration, len(r.peers))
	for index, peer := range r.peers {
		delays[index] = peer.load.roundTrip.GetDelay(r.env.Elapsed())
	}
	slices.Sort(delays)
	return delays[r.majority-2]
}

func (b *leaderBalancer) sampleLoad(r *Replica, networkDelay time.Duration) balance.Report {
	return b.sampler.AddSample(r.env.GetLoad(), networkDelay, b.getLocalDelay(r), r.env.Elapsed())
}

func (b *leaderBalancer) sendQuery(r *Replica, peer *member, flags byte) {
	r.env.Send(peer.name, append(r.startPeerFrame(peer, frameLoadQuery, 1), flags))
}

func (b *leaderBalancer) receiveQuery(r *Replica, peer *member, reader *wire.Reader) error {
	flags := reader.Byte()
	if err := reader.Finish(); err != nil || !r.isServing() || r.isDrained() {
		return err
	}
	var networkDelay time.Duration
	if flags != 0 && peer == r.leader {
		networkDelay = b.getMajorityRoundTrip(r)
		for _, other := range r.peers {
			if other != peer {
				b.sendQuery(r, other, 0)
			}
		}
		if flags&querySuccessor != 0 {
			r.sendStatusToRoster()
			return nil
		}
	}
	report := b.sampleLoad(r, networkDelay)
	r.env.Send(peer.name, report.Append(r.startPeerFrame(peer, frameLoadReport, 0)))
	return nil
}

func (l *memberLoad) receiveReport(reader *wire.Reader, now time.Duration) error {
	report := balance.ReadReport(reader)
	if reader.Finish() == nil {
		l.report, l.expiresAt = report, now+balance.MaxSampleAge
	}
	return reader.Err()
}

// handleTick runs at each heartbeat tick of a leader.
func (b *leaderBalancer) handleTick(r *Replica) {
	now, successor, previousCommit := r.env.Elapsed(), b.successor, b.tickCommit
	b.successor, b.tickCommit = nil, r.hardState.Commit
	if r.isDrained() && r.isLeading() && !r.proposer.isHolding() {
		b.handOverDrained(r, b.listCurrentFollowers(r, previousCommit))
		return
	}
	isRemote := func(peer *member) bool { return r.config.isOnOtherHost(peer.name, r.self.name) }
	hasWork := now-r.election.growth.lastAt < balance.MaxSampleAge || r.getReportedLag() > 0
	// Before rules version 4, a member may be of a release that lacks the frames.
	if !slices.ContainsFunc(r.peers, isRemote) || !hasWork || !r.isLeading() ||
		r.proposer.isHolding() || !r.machine.HasRulesV4() {
		return
	}
	own := b.sampleLoad(r, b.getMajorityRoundTrip(r))
	followers := b.listCurrentFollowers(r, previousCommit)
	var candidates []balance.Candidate
	for _, peer := range followers {
		if load := &peer.load; now < load.expiresAt && isRemote(peer) {
			// All members do the same work apart from leading.
			candidate := balance.Candidate{Report: load.report, ID: peer.index, Cost: max(own.OwnCores-load.report.OwnCores, 0)}
			candidate.NetworkDelay = cmp.Or(load.report.NetworkDelay, load.roundTrip.GetDelay(now))
			candidates = append(candidates, candidate)
		}
	}
	if r.election.tickCount%loadQueryTickCount == 0 {
		moveSigner(&r.certifier.preferredSigners, candidates, r.env.Random()) // The queries' headers announce it.
		var flags byte
		if own.NetworkDelay > balance.NetworkTolerance {
			flags = queryPeers
		}
		for _, peer := range r.peers {
			if isRemote(peer) {
				b.sendQuery(r, peer, flags)
			}
		}
	}
	if slices.Contains(followers, successor) {
		r.proposer.startHandover(successor)
	} else if index, cause := b.policy.Decide(&own, candidates, now, r.env.Random()); cause != balance.CauseNone {
		b.successor = r.members[index]
		r.env.Logger().Info("handing over the leadership", "ledger", r.config.Ledger, "successor", b.successor.name, "cause", cause,
			"utilization", own.Utilization, "successor_utilization", b.successor.load.report.Utilization,
			"run_queue_ratio", own.RunQueueRatio, "network_delay", own.NetworkDelay, "local_delay", own.LocalDelay)
		r.sendRoster(b.successor)
		b.sendQuery(r, b.successor, querySuccessor)
	}
}

// moveSigner replaces at most one of the bitmap signers by a follower on a better machine. A signer on a busy one is
// often the last of a certificate, but seldom late enough for preferredSignerTimeout. The move costs nothing, so its
// cause need not persist.
func moveSigner(signers *uint32, followers []balance.Candidate, random balance.Random) {
	var spares []balance.Candidate
	for _, follower := range followers {
		if *signers&(1<<follower.ID) == 0 {
			spares = append(spares, balance.Candidate{Report: follower.Report, ID: follower.ID})
		}
	}
	for _, follower := range followers {
		if *signers&(1<<follower.ID) == 0 {
			continue
		}
		if index, cause := balance.ChooseTarget(&follower.Report, spares, random); cause != balance.CauseNone {
			*signers ^= 1<<follower.ID | 1<<index
			return
		}
	}
}

// listCurrentFollowers returns the responsive followers that have the log up to minIndex. It returns none if an
// election would need this leader's vote, or if a successor might wait for the witnesses.
func (b *leaderBalancer) listCurrentFollowers(r *Replica, minIndex uint64) (followers []*member) {
	responsiveCount := 0
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if peer := r.members[id-1]; peer != r.self && peer.follower.silentTickCount <= shortSilentTickCount {
			responsiveCount++
			if progress.State == tracker.StateReplicate && progress.Match >= minIndex {
				followers = append(followers, peer)
			}
		}
	})
	if responsiveCount < r.majority || r.proposer.proofReplication.isRequired {
		return nil
	}
	return followers
}

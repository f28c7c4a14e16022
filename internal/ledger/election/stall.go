package election

import (
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/consensus"
	"github.com/fallowmere/hopgate/internal/ledger/group"
)

const (
	// maxStalledTickCount is the number of ticks after which a leader hands over if its own log
	// write has not ended while a majority has committed the entries. It cannot apply them.
	maxStalledTickCount = 10
	// maxUnwrittenVoteTickCount is that number for the first handover of a leader whose own vote is not written yet.
	maxUnwrittenVoteTickCount = 2
	// maxSuccessorHeightLag is the number of blocks by which a preferred successor may be behind in applying.
	maxSuccessorHeightLag = 60
)

// A leader hands over after maxLateTickCount consecutive heartbeat ticks that are each a whole interval late. If all
// members are short of CPU that does not help, so it does so in only one term per LateHandoverInterval.
const (
	maxLateTickCount     = 5
	LateHandoverInterval = 30 * time.Second
	// maxInboundDelay makes a tick late too. A planned handover cannot commit the log with much later acknowledgements.
	maxInboundDelay = 2 * time.Second
)

// StallDetector decides when a leader is too slow to lead, and who succeeds it. Its checks run once per heartbeat
// tick, and report whether a handover is due.
type StallDetector struct {
	group *group.Group
	node  *consensus.Node
	// stalledTickCount counts the ticks of the log write in progress.
	stalledTickCount int
	// The leader has been behind a follower at the applied height tickHeight for unappliedTickCount ticks.
	tickHeight         uint64
	unappliedTickCount int
	// lateTickCount and congestedTickCount count the consecutive late ticks. The leader last handed over for them in lateTerm.
	lateTickCount      int
	congestedTickCount int
	lateTerm           uint64
	nextLateHandoverAt time.Duration
}

// NewStallDetector returns the detector of node, which it only reads.
func NewStallDetector(members *group.Group, node *consensus.Node) *StallDetector {
	return &StallDetector{group: members, node: node}
}

// StartTerm is called on a new leader.
func (d *StallDetector) StartTerm() {
	d.unappliedTickCount, d.lateTickCount, d.congestedTickCount = 0, 0, 0
}

// RecordLogWrite follows each log write.
func (d *StallDetector) RecordLogWrite() { d.stalledTickCount = 0 }

// CheckLogWrite detects a write of entries that a majority has committed long ago.
func (d *StallDetector) CheckLogWrite() (isStalled bool) {
	if !d.node.IsWriting() || d.node.GetCommitIndex() <= d.node.GetWrittenIndex() {
		return false
	}
	d.stalledTickCount++
	return d.stalledTickCount%maxStalledTickCount == 0 || d.stalledTickCount == maxUnwrittenVoteTickCount && d.node.IsWritingVote()
}

// CheckApplying detects maxStalledTickCount ticks at one appliedHeight, in each of which a responsive follower had
// applied a later block. A tick with isStoringProof does not count: a successor would wait too, and CheckLogWrite covers
// a leader whose writes are slower than a majority's.
func (d *StallDetector) CheckApplying(appliedHeight uint64, isStoringProof bool) (isStalled bool) {
	isBehind := slices.ContainsFunc(d.group.Peers, func(peer *group.Member) bool {
		return d.node.GetFollower(peer).SilentTickCount <= consensus.MaxSilentTickCount && peer.AppliedHeight > appliedHeight
	})
	if !isBehind || isStoringProof || d.tickHeight != appliedHeight {
		d.tickHeight, d.unappliedTickCount = appliedHeight, 0
		return false
	}
	d.unappliedTickCount++
	return d.unappliedTickCount%maxStalledTickCount == 0
}

// CheckLateness detects a process that runs too seldom to serve, and too often to be deposed.
func (d *StallDetector) CheckLateness(lateness, now time.Duration) (isStalled bool) {
	if d.lateTickCount++; lateness < group.HeartbeatInterval {
		d.lateTickCount = 0
		return false
	}
	return d.lateTickCount%maxLateTickCount == 0 && d.allowLateHandover(now)
}

// CheckInboundLink detects a link on which the frames of a majority of followers arrive too late to serve, and too often
// for a step-down. It stays true, because only some ticks have a follower that counts as responsive.
func (d *StallDetector) CheckInboundLink(getDelay func(*group.Member) time.Duration, now time.Duration) (isStalled bool) {
	lateCount := 0
	for _, peer := range d.group.Peers {
		if d.node.GetFollower(peer).SilentTickCount <= consensus.MaxSilentTickCount && getDelay(peer) >= maxInboundDelay {
			lateCount++
		}
	}
	if d.congestedTickCount++; lateCount < d.group.Majority {
		d.congestedTickCount = 0
	}
	return d.congestedTickCount >= maxLateTickCount && d.allowLateHandover(now)
}

// allowLateHandover applies LateHandoverInterval.
func (d *StallDetector) allowLateHandover(now time.Duration) (isAllowed bool) {
	if d.lateTerm != d.node.GetTerm() && now < d.nextLateHandoverAt {
		return false
	}
	d.lateTerm, d.nextLateHandoverAt = d.node.GetTerm(), now+LateHandoverInterval
	return true
}

// ChooseSuccessor returns the most advanced responsive follower, or the next one if that is far behind appliedHeight,
// or nil. lastIndex is that of the leader's log.
func (d *StallDetector) ChooseSuccessor(lastIndex, appliedHeight uint64, isUploadStalled bool) (successor *group.Member) {
	var bestRank, bestHeight uint64
	isStalled := max(d.unappliedTickCount, d.stalledTickCount) >= maxStalledTickCount
	d.node.VisitProgress(func(peer *group.Member, progress consensus.Progress) {
		rank := progress.Match
		if isUploadStalled { // No follower reports the same fault, so the members lead in round-robin order.
			rank = uint64((d.group.Self.Index - peer.Index + len(d.group.Members)) % len(d.group.Members))
		}
		if peer.AppliedHeight+maxSuccessorHeightLag >= appliedHeight {
			rank += lastIndex
		}
		if isStalled { // Another member may be stalled at about this one's height, or in writing its log.
			rank = peer.AppliedHeight + progress.Match
		}
		isResponsive := progress.IsReplicating && d.node.GetFollower(peer).SilentTickCount < 2
		if peer != d.group.Self && isResponsive && (rank > bestRank || rank == bestRank && peer.AppliedHeight > bestHeight) {
			successor, bestRank, bestHeight = peer, rank, peer.AppliedHeight
		}
	})
	return successor
}

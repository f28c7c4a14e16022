package retry

import (
	"cmp"

	"github.com/fallowmere/hopgate/internal/gateway/backlog"
	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/gateway/streamrules"
	"github.com/fallowmere/hopgate/internal/routing"
	"github.com/fallowmere/hopgate/ir"
)

// A destination names the messages that have arrived and are undecided. They are parked: they have no timeout, and say
// nothing against their path. A notice binds no digest, because it decides nothing. A false one only changes when a
// message is resent.

const (
	// fullRoundInterval is after how many rounds all stored messages are resent although the oldest still waits.
	// The destination may have lost others, in a restore or a revocation.
	fullRoundInterval = 16
	// maxParkedSuccessors bounds the messages that ParkSuccessors loads.
	maxParkedSuccessors = 256
	// minRoundInterval lets the notices of the attempts before a round arrive.
	minRoundInterval = streamrules.AcknowledgementInterval + 500
	// A round without progress resends minDroppedPerRound dropped messages, or one in droppedRoundCount if that is more.
	minDroppedPerRound, droppedRoundCount = 512, 4
)

// Notice is what a destination says of an undecided message.
type Notice uint8

// Values of Notice.
const (
	// NoticeStored names a message that waits for a predecessor or a budget.
	NoticeStored Notice = iota
	// NoticeDeferred names one that its application has deferred, or that follows such a message on its channel.
	NoticeDeferred
	// NoticeDropped names one that the destination has not stored, for lack of quota.
	NoticeDropped
)

// parkedState schedules the rounds in which a group resends some of its parked messages.
type parkedState struct {
	// RoundAt is the time of the last round, or of the first notice. RoundCount counts the rounds since then.
	RoundAt    ir.Time `json:",omitempty"`
	RoundCount int     `json:",omitempty"`
	// Sample is the stored message that the last round has resent, or 0.
	Sample uint64 `json:",omitempty"`
	// ProgressAt is when a stored message of the group last settled without a resend.
	ProgressAt ir.Time `json:",omitempty"`
	// NextDropped is where the next round continues among the dropped messages.
	NextDropped uint64 `json:",omitempty"`
}

// IsNoticeNew reports whether ApplyNotice may change the state of sequence, which is in the group.
func (group *Group) IsNoticeNew(sequence uint64, notice Notice) bool {
	return !group.IsSettlement && !group.NeedsResolution && (group.findFlight(sequence).State != notice.getState() ||
		notice == NoticeDeferred && !group.Deferred.Contains(sequence))
}

func (n Notice) getState() flightState {
	if n == NoticeDropped {
		return stateDropped
	}
	return stateStored
}

// ApplyNotice parks message, for which IsNoticeNew holds.
func (s *Scheduler) ApplyNotice(stream *Stream, group *Group, message *backlog.Message, notice Notice, answer Answer) {
	f := group.findFlight(message.Sequence)
	if stream.recordArrival(f, message, answer); notice == NoticeDeferred {
		group.Deferred.Add(message.Sequence)
	}
	// A notice of an earlier attempt must not stop the timeout of a later one.
	if f.Attempt.Number <= answer.Number || !f.State.isInTransit() && notice == NoticeDropped {
		group.moveMessage(f, message.Sequence, notice.getState())
	}
}

// ParkChannelEnd follows a drop on the ordered channel whose last message is sequence. That message will be dropped or
// stored too, and parking it now withholds its successors. They would otherwise follow it before its notice arrives,
// and the gap would move along the channel for good.
func (s *Scheduler) ParkChannelEnd(stream *Stream, sequence uint64) {
	if group := stream.FindGroup(sequence); group != nil && !group.IsSettlement && !group.NeedsResolution {
		if f := group.findFlight(sequence); !f.State.isQueued() {
			group.moveMessage(f, sequence, stateDropped)
		}
	}
}

// ParkSuccessors follows the drop of the message with header. From rules version 5, it parks that channel's later
// messages in transit, from its last one backwards. A resend that followed one of them would be dropped too, so a
// channel on a slow path would advance by one run of such messages per round trip.
func (s *Scheduler) ParkSuccessors(stream *Stream, header *ir.Header, last uint64) {
	isDropped := func(sequence uint64) bool {
		f := s.findInFlights(stream, sequence)
		return f != nil && f.State == stateDropped
	}
	// The first drop of a run has parked the successors of all.
	if !s.block.HasRulesV5() || !isDropped(header.ID.Sequence) || isDropped(header.Extension.Predecessor) {
		return
	}
	// A successor on a much slower path can arrive after several more rounds, and a new attempt would delay its own successors.
	path := s.findInFlights(stream, header.ID.Sequence).Attempt.Path
	maxFloor := routing.GetFloor(s.block.Registry, path) + 2*s.GetRoundTrip(path)
	for sequence, count := last, 0; sequence > header.ID.Sequence && count < maxParkedSuccessors && !s.block.Work.IsSpent(); count++ {
		f := s.findInFlights(stream, sequence)
		if f == nil {
			return
		}
		if group := stream.FindGroup(sequence); f.State.isInTransit() && !group.NeedsResolution &&
			routing.GetFloor(s.block.Registry, f.Attempt.Path) <= maxFloor {
			group.moveMessage(f, sequence, stateDropped)
		}
		sequence = stream.messages.LoadMessage(sequence).DecodeHeader().Extension.Predecessor
	}
}

// checkParked starts a round if one is due, and returns the time of the next.
//
// The acknowledgement of a stored message can be lost. A round resends the oldest as a sample, and all if the last
// sample has settled while no other has. It resends dropped messages too: all if the destination may have freed quota.
func (s *Scheduler) checkParked(stream *Stream, group *Group) (wake ir.Time) {
	now, parked := s.block.Time, &group.Parked
	isSampleSettled := parked.Sample != 0 && !group.Unsettled.Contains(parked.Sample)
	if !group.hasFlight(stateStored, stateDropped) || group.NoPath != nil {
		if parked.Sample == 0 || isSampleSettled {
			*parked = parkedState{}
		}
		return ir.Never
	}
	parked.RoundAt = cmp.Or(parked.RoundAt, now)
	hasFreeQuota := stream.ProgressAt >= parked.RoundAt && group.hasFlight(stateDropped)
	isAcknowledgementLost := isSampleSettled && parked.ProgressAt < parked.RoundAt
	getInterval := func() ir.Duration { return s.GetRoundTrip(group.Route.Path) + getBackoff(parked.RoundCount) }
	interval := getInterval()
	if hasFreeQuota || isAcknowledgementLost {
		interval = minRoundInterval
	}
	if due := parked.RoundAt.Add(interval); due > now {
		return due
	}
	parked.RoundAt, parked.Sample, group.OverdueSince = now, 0, cmp.Or(group.OverdueSince, now)
	parked.RoundCount++
	var oldest *flight
	for _, f := range group.listFlights() {
		switch {
		case f.State == stateDropped && hasFreeQuota,
			f.State == stateStored && (isAcknowledgementLost || parked.RoundCount%fullRoundInterval == 0):
			s.moveFlight(stream, group, f, stateQueued)
		case f.State == stateStored && (oldest == nil || f.Sequences.Minimum() < oldest.Sequences.Minimum()):
			oldest = f
		}
	}
	if oldest != nil {
		parked.Sample = oldest.Sequences.Minimum()
		group.moveMessage(oldest, parked.Sample, stateQueued)
	}
	s.queueDropped(group)
	return now.Add(getInterval())
}

// queueDropped queues one round's dropped messages, in round-robin order.
func (s *Scheduler) queueDropped(group *Group) {
	dropped := group.collectSequences(stateDropped)
	if dropped.IsEmpty() {
		return
	}
	next := &group.Parked.NextDropped
	if *next > dropped.Maximum() {
		*next = 0
	}
	count := max(cmp.Or(s.block.Bounds.DroppedPerRound, minDroppedPerRound), int(dropped.GetCardinality()/droppedRoundCount))
	for _, sequence := range dropped.List(*next, count) {
		s.block.Work.AddWork(block.KeyWork / 8)
		group.moveMessage(group.findFlight(sequence), sequence, stateQueued)
		*next = sequence + 1
	}
}

package routegroup

import (
	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/ir"
)

// A destination tells the source which waiting messages it has dropped for lack of quota. The source otherwise
// cannot tell them from stored ones, whose resend would be a duplicate. A false notice only causes resends.

// ApplyDropNotice marks the groups with a message in dropped. Its work does not grow with dropped.Count.
func (s *Scheduler) ApplyDropNotice(stream *GroupedStream, dropped ir.OutcomeRange, path ir.Path) {
	s.block.Work.AddWork(block.StepWork * len(stream.Groups))
	for _, group := range stream.Groups {
		switch {
		case !group.HasUnsettled(dropped):
		case group.IsDeferred():
			group.Dropped.AddRange(dropped.First, dropped.First+dropped.Count)
		case path == group.Route.Path:
			group.Retry.DroppedAt = s.block.Time
		}
	}
}

// hasRecentDrops reports whether a notice has arrived over the group's path within a round trip.
func (s *Scheduler) hasRecentDrops(stream *GroupedStream, group *Group) bool {
	droppedAt := group.Retry.DroppedAt
	return droppedAt != 0 && s.block.Time < droppedAt.Add(s.GetRoundTrip(stream, group.Route.Path))
}

// resendDropped adds one block's worth of a deferred group's dropped messages to a probe, in round-robin order.
// The destination reports those that it drops again.
func (s *Scheduler) resendDropped(stream *GroupedStream, group *Group, probe *retryPass) {
	group.Dropped.And(&group.Unsettled)
	group.Dropped.RemoveRange(0, probe.Next)
	for count := 0; count < maxRetriesPerBlock && !group.Dropped.IsEmpty() && s.canRetry(stream, group.Owner); count++ {
		if group.NextDropped > group.Dropped.Maximum() {
			group.NextDropped = 0
		}
		sequence := group.Dropped.List(group.NextDropped, 1)[0]
		group.Dropped.Remove(sequence)
		group.NextDropped = sequence + 1
		s.retryFromBudget(stream, group, stream.LoadMessage(sequence), probe.Attempt)
	}
}

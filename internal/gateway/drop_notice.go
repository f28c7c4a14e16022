package gateway

import (
	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/ir"
)

// A destination tells the source which waiting messages it has dropped for lack of quota. The source otherwise
// cannot tell them from stored ones, whose resend would be a duplicate. A false notice only causes resends.

// applyDropNotice marks the groups with a message in dropped. Its work does not grow with dropped.Count.
func (g *Gateway) applyDropNotice(stream *outStream, dropped ir.OutcomeRange, path ir.Path) {
	g.block.Work.AddWork(block.StepWork * len(stream.Groups))
	for _, group := range stream.Groups {
		switch {
		case !group.hasUnsettled(dropped):
		case group.isDeferred():
			group.Dropped.AddRange(dropped.First, dropped.First+dropped.Count)
		case path == group.Route.Path:
			group.Retry.DroppedAt = g.block.Time
		}
	}
}

// hasRecentDrops reports whether a notice has arrived over the group's path within a round trip.
func (g *Gateway) hasRecentDrops(stream *outStream, group *routeGroup) bool {
	droppedAt := group.Retry.DroppedAt
	return droppedAt != 0 && g.block.Time < droppedAt.Add(g.getRoundTrip(stream, group.Route.Path))
}

// resendDropped adds one block's worth of a deferred group's dropped messages to a probe, in round-robin order.
// The destination reports those that it drops again.
func (g *Gateway) resendDropped(stream *outStream, group *routeGroup, probe *retryPass) {
	group.Dropped.And(&group.Unsettled.Bitmap)
	group.Dropped.RemoveRange(0, probe.Next)
	for count := 0; count < maxRetriesPerBlock && !group.Dropped.IsEmpty() && g.canRetry(stream, group.Owner); count++ {
		if group.NextDropped > group.Dropped.Maximum() {
			group.NextDropped = 0
		}
		sequence := group.Dropped.List(group.NextDropped, 1)[0]
		group.Dropped.Remove(sequence)
		group.NextDropped = sequence + 1
		g.retryFromBudget(stream, group, stream.LoadMessage(sequence), probe.Attempt)
	}
}

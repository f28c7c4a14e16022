package gateway

import (
	"maps"

	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/ir"
)

// GetOverview implements inspect.Gateway.
func (g *Gateway) GetOverview(now ir.Time) inspect.Overview {
	overview := inspect.Overview{
		Height:          g.block.Height,
		Time:            g.block.Time,
		Revision:        g.block.Registry.Revision(),
		Rollback:        g.CheckRollback(),
		Restore:         g.restore.Describe(),
		Totals:          g.block.Totals,
		Refusals:        maps.Clone(g.block.Refusals),
		BacklogBytes:    g.state.BacklogBytes,
		ChannelPage:     g.readChannelPage(nil),
		Applications:    g.host.ListApplications(),
		DeferredStreams: g.destination.ListDeferredStreams(),
		Outbound:        g.links.ListOutbound(now),
		Inbound:         g.links.ListInbound(),
		History:         g.history.Describe(),
	}
	for _, stream := range g.state.OutStreams {
		if stream.CountUnsettled() > 0 || stream.ConflictSequence > 0 {
			overview.Streams = append(overview.Streams, g.describeStream(stream))
		}
	}
	return overview
}

func (g *Gateway) describeStream(stream *outStream) inspect.Stream {
	described := inspect.Stream{
		Stream:           stream.Stream,
		Unsettled:        stream.CountUnsettled(),
		ConflictSequence: stream.ConflictSequence,
	}
	if described.Unsettled > 0 {
		described.OldestTime = stream.LoadMessage(stream.Settled.Watermark + 1).First.Time
	}
	for _, group := range stream.Groups {
		if group.NeedsResolution {
			described.NeedsResolution += group.Unsettled.GetCardinality()
		}
		since := group.GetOverdueSince()
		if since != 0 && (described.OverdueSince == 0 || since < described.OverdueSince) {
			described.OverdueSince = since
		}
		if group.NoPath != nil && !group.Unsettled.IsEmpty() {
			described.NoPath = group.NoPath.Detail
		}
	}
	return described
}

var _ inspect.Gateway = (*Gateway)(nil)

package gateway

import (
	"maps"

	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/routing"
	"github.com/fallowmere/hopgate/ir"
)

// releaseSlack is how long relayers may take to bring a cursor back, beyond the link's delays.
const releaseSlack = 15 * ir.Second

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
		Applications:    g.listApplications(),
		DeferredStreams: g.listDeferredStreams(),
		History:         g.describeHistory(),
	}
	for _, link := range g.state.Outbound {
		releaseDelay := routing.GetFloor(g.block.Registry, ir.NewPath(link.Link)) + g.block.Ledger.FinalityDelay + releaseSlack
		overview.Outbound = append(overview.Outbound, inspect.OutboundLink{
			Link: link.Link, First: link.batches.First(), Next: link.batches.Next(), Bytes: link.batches.Size(), Packets: link.Packets,
			OldestTime: link.OldestTime, Stalled: link.OldestTime != 0 && now.Sub(link.OldestTime) > releaseDelay,
		})
	}
	for _, reverse := range g.block.Registry.GetOutbound(g.block.LedgerID) {
		overview.Inbound = append(overview.Inbound, g.describeInbound(reverse.ID.Reverse()))
	}
	for _, link := range g.state.Inbound {
		if link.Link.IsSettlement() {
			overview.Inbound = append(overview.Inbound, g.describeInbound(link.Link))
		}
	}
	for _, stream := range g.state.OutStreams {
		if stream.countUnsettled() > 0 || stream.ConflictSequence > 0 {
			overview.Streams = append(overview.Streams, g.describeStream(stream))
		}
	}
	return overview
}

func (g *Gateway) describeInbound(id ir.LinkID) inspect.InboundLink {
	linkState := g.newLinkState(id)
	described := inspect.InboundLink{Link: id, Status: g.block.Protocols[linkState.Profile.Link.Protocol].GetStatus(linkState)}
	if link := g.inbound[id]; link != nil {
		described.Cursor = link.getCursor()
		described.AcceptedAt = link.AcceptedAt
		described.Packets = link.Packets
	}
	return described
}

func (g *Gateway) describeStream(stream *outStream) inspect.Stream {
	described := inspect.Stream{
		Stream:           stream.Stream,
		Unsettled:        stream.countUnsettled(),
		ConflictSequence: stream.ConflictSequence,
	}
	if described.Unsettled > 0 {
		described.OldestTime = g.loadMessage(stream, stream.Settled.Watermark+1).first.Time
	}
	for _, group := range stream.Groups {
		if group.NeedsResolution {
			described.NeedsResolution += group.Unsettled.GetCardinality()
		}
		since := group.Retry.OverdueSince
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

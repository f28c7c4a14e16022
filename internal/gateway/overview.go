package gateway

import (
	"maps"

	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/ir"
)

// GetOverview implements inspect.Gateway.
func (g *Gateway) GetOverview(now ir.Time) inspect.Overview {
	restore := g.restore.Describe()
	restore.UnknownRanges = append(restore.UnknownRanges, g.destination.ListOpenUnknownRanges()...)
	return inspect.Overview{
		Height:          g.block.Height,
		Time:            g.block.Time,
		Revision:        g.block.Registry.Revision(),
		Rollback:        g.witness.CheckRollback(),
		Restore:         restore,
		Totals:          g.block.Totals,
		Refusals:        maps.Clone(g.block.Refusals),
		BacklogBytes:    g.source.GetBacklogBytes(),
		Streams:         g.source.ListStreams(),
		ChannelPage:     g.readChannelPage(nil),
		Applications:    g.host.ListApplications(),
		DeferredStreams: g.destination.ListDeferredStreams(),
		Outbound:        g.links.ListOutbound(now),
		Inbound:         g.links.ListInbound(),
		AvoidedLinks:    g.listAvoidedLinks(now),
		History:         g.history.Describe(),
	}
}

var _ inspect.Gateway = (*Gateway)(nil)

package gateway

import (
	"github.com/fallowmere/hopgate/internal/congestion"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/linkstate"
	"github.com/fallowmere/hopgate/ir"
)

var _ linkstate.Gateway = (*Gateway)(nil)

// GetInboundProgress implements linkstate.Gateway.
func (g *Gateway) GetInboundProgress(link ir.LinkID, now ir.Time) linkstate.Progress {
	return g.admission.GetInboundProgress(link, now)
}

// GetNextBatchTime implements linkstate.Gateway.
func (g *Gateway) GetNextBatchTime(link ir.LinkID, sequence uint64) ir.Time {
	return g.links.GetNextBatchTime(link, sequence)
}

// FindLastBatch implements linkstate.Gateway.
func (g *Gateway) FindLastBatch(link ir.LinkID, height uint64) (sequence uint64) {
	return g.links.FindLastBatch(link, height)
}

// ListLinkReports implements linkstate.Gateway.
func (g *Gateway) ListLinkReports() []ir.LinkReport { return g.links.ListReports() }

// GetArrivals implements linkstate.Gateway.
func (g *Gateway) GetArrivals(link ir.LinkID, now ir.Time) congestion.Arrivals {
	return g.admission.GetArrivals(link, now)
}

// GetLimits implements linkstate.Gateway.
func (g *Gateway) GetLimits() *congestion.Table { return g.admission.GetLimits() }

// SetCurrentLoad implements linkstate.Gateway.
func (g *Gateway) SetCurrentLoad(report ir.LoadReport) { g.admission.SetCurrentLoad(report) }

// SetPendingFaults implements linkstate.Gateway.
func (g *Gateway) SetPendingFaults(links []ir.LinkID, now ir.Time) {
	g.admission.SetPendingFaults(links, now)
}

// GetLoggedLoad implements linkstate.Gateway.
func (g *Gateway) GetLoggedLoad() *ir.LoadReport { return g.source.GetLoadReport() }

// ListCongestedQueues implements inspect.Gateway.
func (g *Gateway) ListCongestedQueues(now ir.Time) []inspect.CongestedQueue {
	return g.GetLimits().ListQueues(now)
}

func (g *Gateway) listAvoidedLinks(now ir.Time) (avoided []inspect.AvoidedLink) {
	for _, report := range g.links.ListReports() {
		if profile := g.block.Registry.GetProfile(report.Link); profile != nil && !profile.Link.Removed {
			avoided = append(avoided, inspect.AvoidedLink{LinkReport: report})
		}
	}
	for _, link := range g.source.ListSuspectedLinks(now) {
		avoided = append(avoided, inspect.AvoidedLink{LinkReport: ir.LinkReport{Link: link}})
	}
	return avoided
}

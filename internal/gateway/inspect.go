package gateway

import (
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/ir"
)

// GetRefusalBounds implements inspect.Gateway.
func (g *Gateway) GetRefusalBounds() (first, next uint64) { return g.block.GetRefusalBounds() }

// ListRefusals implements inspect.Gateway.
func (g *Gateway) ListRefusals(after uint64, limit int) []inspect.Refusal {
	return g.block.ListRefusals(after, limit)
}

// FindArrival implements inspect.Gateway.
func (g *Gateway) FindArrival(id ir.LinkID, senderHeight uint64) inspect.Arrival {
	return g.links.FindArrival(id, senderHeight)
}

// ListArrivals implements inspect.Gateway.
func (g *Gateway) ListArrivals(id ir.LinkID, limit int) inspect.ArrivalList {
	return g.links.ListArrivals(id, limit)
}

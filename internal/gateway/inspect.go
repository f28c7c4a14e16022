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

// LocateLog implements inspect.Gateway.
func (g *Gateway) LocateLog(log inspect.Log, after uint64, maxBytes int) inspect.Page {
	return g.history.LocateLog(log, after, maxBytes)
}

// ReadLog implements inspect.Gateway.
func (g *Gateway) ReadLog(log inspect.Log, after uint64, maxBytes int) inspect.Page {
	return g.history.ReadLog(log, after, maxBytes)
}

// GetPrunedCheckpoint implements inspect.Gateway.
func (g *Gateway) GetPrunedCheckpoint() ir.Checkpoint {
	return g.history.GetPrunedCheckpoint()
}

// OpenQuery implements inspect.Gateway.
func (g *Gateway) OpenQuery(name string, request []byte) (inspect.Query, *ir.Error) {
	return g.host.OpenQuery(name, request)
}

// QueryApplication implements inspect.Gateway.
func (g *Gateway) QueryApplication(name string, request []byte) ([]byte, *ir.Error) {
	return g.host.QueryApplication(name, request)
}

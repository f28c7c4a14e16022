package gateway

import "github.com/fallowmere/hopgate/internal/inspect"

// GetRefusalBounds implements inspect.Gateway.
func (g *Gateway) GetRefusalBounds() (first, next uint64) { return g.block.GetRefusalBounds() }

// ListRefusals implements inspect.Gateway.
func (g *Gateway) ListRefusals(after uint64, limit int) []inspect.Refusal {
	return g.block.ListRefusals(after, limit)
}

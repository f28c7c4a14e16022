package gateway

import "github.com/fallowmere/hopgate/ir"

// pruneInterval is the least time between two prunes, unless the history is at its limit.
const pruneInterval = 5 * ir.Second

// prune brings the logs back within their bounds. What is outside them is not needed for safety.
func (g *Gateway) prune() {
	if g.block.HasRulesV1() {
		g.producers.ExpireProducers()
	}
	if g.state.PrunedAt.Add(pruneInterval) > g.block.Time && g.current.historyErr == nil {
		return
	}
	g.state.PrunedAt = g.block.Time
	if !g.block.HasRulesV1() {
		g.source.PruneSentDigests()
		g.destination.PruneDigests()
	}
	g.history.PruneRecords()
	g.destination.PruneIndex()
	g.history.PruneCheckpoints()
}

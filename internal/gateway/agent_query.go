package gateway

import "github.com/fallowmere/hopgate/ir"

// NeedsHistorySearch implements linkquery.Server.
func (g *Gateway) NeedsHistorySearch(height uint64) bool {
	if _, isCopied := g.links.FindCheckpointCopy(height); isCopied {
		return false
	}
	isEarlier := height < g.block.Ledger.Incarnation.GetOffset()
	return height <= g.block.Height && (isEarlier || height%ir.IncarnationSpan < g.checkpoints.First())
}

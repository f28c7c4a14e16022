package gateway

import (
	"github.com/fallowmere/hopgate/ir"
)

// RetainsDigest reports whether the destination has the digest of the executed message with id outside its history.
func (g *Gateway) RetainsDigest(id ir.MessageID) bool {
	status := g.GetDestinationStatus(id)
	return g.destination.IsStatusTrue(ir.Status{ID: id, Verdict: ir.VerdictExecuted, Digest: status.GetDigest()})
}

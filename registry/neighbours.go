package registry

import (
	"slices"

	"github.com/fallowmere/hopgate/ir"
)

// ListNeighbours returns the ledgers with which ledger has a link that is not removed, each once.
func (r *Registry) ListNeighbours(ledger ir.LedgerID) (neighbours []ir.LedgerID) {
	for _, profile := range r.GetOutbound(ledger) {
		if !profile.Link.Removed && !slices.Contains(neighbours, profile.To.ID) {
			neighbours = append(neighbours, profile.To.ID)
		}
	}
	return neighbours
}

// GetUnfreezeCount increases whenever the operator lifts the link's freeze and reinstates its proposers. A restore
// of the sender lifts a freeze too, because its lost blocks conflict with those that replaced them.
func (p *Profile) GetUnfreezeCount() uint32 { return p.Link.UnfreezeCount + uint32(p.From.Incarnation) }

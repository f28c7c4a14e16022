package flowmix

import (
	"slices"

	"github.com/fallowmere/hopgate/registry"
)

// Path is the hops of a flow or a message. Its methods require at least one.
type Path []*registry.Profile

// GetSource returns the name of the first ledger.
func (p Path) GetSource() string { return p[0].From.Name }

// GetDestination returns the name of the last ledger.
func (p Path) GetDestination() string { return p[len(p)-1].To.Name }

// ListIntermediates returns the names of the ledgers that forward.
func (p Path) ListIntermediates() (names []string) {
	for _, hop := range p[1:] {
		names = append(names, hop.From.Name)
	}
	return names
}

// HasIntermediate reports whether ledger forwards on p.
func (p Path) HasIntermediate(ledger string) bool {
	return slices.ContainsFunc(p[1:], func(hop *registry.Profile) bool { return hop.From.Name == ledger })
}

// HasLedger reports whether ledger is on p, either end included.
func (p Path) HasLedger(ledger string) bool {
	return p.GetSource() == ledger || p.GetDestination() == ledger || p.HasIntermediate(ledger)
}

// HasWindow reports whether a link of p has a challenge window.
func (p Path) HasWindow() bool {
	return slices.ContainsFunc(p, func(hop *registry.Profile) bool { return hop.Link.ChallengeWindow > 0 })
}

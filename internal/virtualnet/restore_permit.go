package virtualnet

import "github.com/fallowmere/hopgate/ir"

// RestorePermit is the ledger.RestorePermit of an operator who permits each restore at each start.
type RestorePermit struct {
	// LastUsed is the highest incarnation that has no permit.
	LastUsed ir.Incarnation
}

// IsValid implements ledger.RestorePermit.
func (p RestorePermit) IsValid(incarnation ir.Incarnation) (bool, error) {
	return incarnation > p.LastUsed, nil
}

// Consume implements ledger.RestorePermit.
func (RestorePermit) Consume(ir.Incarnation) error { return nil }

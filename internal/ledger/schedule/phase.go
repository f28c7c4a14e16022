package schedule

import (
	"math"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// FindGroup returns the number of the group of ledgers that share their ticks with ledger: those with the
// same primary relayer. That relayer then asks each attestor once per tick for all of them.
func FindGroup(current *registry.Registry, ledger ir.LedgerID) int {
	var relayers []string
	for _, record := range current.GetAllRecords().Ledgers {
		var relayer string
		if len(record.Relayers) > 0 {
			relayer = record.Relayers[0]
		}
		if !slices.Contains(relayers, relayer) {
			relayers = append(relayers, relayer)
		}
		if record.ID == ledger {
			return slices.Index(relayers, relayer)
		}
	}
	return 0
}

// spreadGroup maps the groups to [0, 1). Multiples of the golden ratio spread any number of them evenly.
func spreadGroup(group int) float64 {
	_, fraction := math.Modf(float64(group) * math.Phi)
	return fraction
}

// GetPhase returns a ledger time at which a tick's block is final on the ledgers of group that have interval.
func GetPhase(group int, interval time.Duration) time.Duration {
	return time.Duration(spreadGroup(group) * float64(interval)).Truncate(time.Millisecond)
}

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

// GetPhase returns a ledger time at which a tick's block is final on the ledgers of group. Multiples of the
// golden ratio spread any number of groups evenly, also over the doubled intervals.
func GetPhase(group int, interval time.Duration) time.Duration {
	_, fraction := math.Modf(float64(group) * math.Phi)
	return time.Duration((float64(group%(1<<maxLevel)) + fraction) * float64(interval)).Truncate(time.Millisecond)
}

package deploy

import (
	"context"
	"slices"
	"sync"

	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/registry"
)

// mapRetiredReplicas maps the name of each replica of a retired ledger to that ledger.
func mapRetiredReplicas(current *registry.Registry) map[string]*registry.Ledger {
	retired := map[string]*registry.Ledger{}
	for name, ledger := range netdir.MapReplicasToLedgers(current) {
		if ledger.Phase == registry.PhaseRetired {
			retired[name] = ledger
		}
	}
	return retired
}

// omitStoppedLedgers returns processes without the replicas of each retired ledger that is stopped. A ledger counts as
// running while it lacks at most one replica of a majority.
func (p *prober) omitStoppedLedgers(ctx context.Context, current *registry.Registry, processes []registry.Process) []registry.Process {
	retired := mapRetiredReplicas(current)
	var stoppedNames sync.Map
	_ = forEach(processes, func(process registry.Process) error {
		if ledger := retired[process.Name]; ledger != nil {
			minCount := max(1, len(current.GetValidators(ledger.ID).Members)/2)
			if len(ListReplicaStatuses(ctx, p.credentials, current, ledger.ID)) < minCount {
				stoppedNames.Store(process.Name, true)
			}
		}
		return nil
	})
	return slices.DeleteFunc(slices.Clone(processes), func(process registry.Process) bool {
		_, isStopped := stoppedNames.Load(process.Name)
		return isStopped
	})
}

// isWholeNetwork reports whether processes has every process but the replicas of retired ledgers.
func isWholeNetwork(current *registry.Registry, processes []registry.Process) bool {
	retired := mapRetiredReplicas(current)
	required := slices.DeleteFunc(slices.Clone(processes), func(process registry.Process) bool { return retired[process.Name] != nil })
	return len(required) == len(current.Records().Processes)
}

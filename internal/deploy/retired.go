package deploy

import (
	"context"
	"slices"
	"sync"

	"github.com/fallowmere/hopgate/internal/ledger"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/registry"
)

// mapRetiredReplicas maps the name of each replica of a retired ledger to that ledger.
func mapRetiredReplicas(current *registry.Registry) map[string]*registry.Ledger {
	retired := map[string]*registry.Ledger{}
	for name, record := range netdir.MapReplicasToLedgers(current) {
		if record.Phase == registry.PhaseRetired {
			retired[name] = record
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
		if record := retired[process.Name]; record != nil {
			minCount := max(1, len(current.GetValidators(record.ID).Members)/2)
			if len(ListReplicaStatuses(ctx, p.credentials, current, record.ID)) < minCount {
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

// optionalReplica is the state of a retired ledger's replica in a command without names. If that ledger cannot serve, the
// replica neither fails nor delays the command.
type optionalReplica struct {
	// isCurrent is set if the replica answers, and does not recover.
	isCurrent bool
	// canLedgerServe is set if a majority is current, and needs no operator.
	canLedgerServe bool
}

// inspectOptionalReplicas maps the names of the retired ledgers' replicas to their states, unless the selection has names.
func (l *launcher) inspectOptionalReplicas(ctx context.Context) map[string]optionalReplica {
	if len(l.Names) > 0 {
		return nil
	}
	retired, replicas := mapRetiredReplicas(l.current), map[string]optionalReplica{}
	var mutex sync.Mutex
	_ = forEach(l.processes, func(process registry.Process) error {
		record := retired[process.Name]
		if record == nil {
			return nil
		}
		statuses := ListReplicaStatuses(ctx, l.selectProber().credentials, l.current, record.ID)
		needsRepair := awaitsRestore(statuses) || isDiverged(statuses)
		statuses = slices.DeleteFunc(statuses, func(status netdir.ReplicaStatus) bool {
			return status.State == string(ledger.RoleRecovering) || status.AwaitsRestore
		})
		mutex.Lock()
		defer mutex.Unlock()
		replicas[process.Name] = optionalReplica{
			isCurrent:      slices.ContainsFunc(statuses, func(status netdir.ReplicaStatus) bool { return status.Name == process.Name }),
			canLedgerServe: !needsRepair && len(statuses) > len(l.current.GetValidators(record.ID).Members)/2,
		}
		return nil
	})
	return replicas
}

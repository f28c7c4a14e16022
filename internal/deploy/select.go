package deploy

import (
	"cmp"
	"slices"

	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// Selection chooses processes. The zero value chooses all that may run from the directory.
type Selection struct {
	// Names, unless empty, lists process names. A ledger's name stands for its replicas.
	Names []string
	// Host, unless empty, restricts the choice to one host.
	Host string

	// includesRetired adds the replicas of retired ledgers, which are otherwise chosen only by name.
	includesRetired bool
}

// resolveNames returns the set of the processes that Names stands for.
func (s Selection) resolveNames(current *registry.Registry) (map[string]bool, error) {
	named := map[string]bool{}
	for _, name := range s.Names {
		members := []string{name}
		if ledger := current.GetLedgerByName(name); ledger != nil && current.GetProcess(name) == nil {
			members = current.GetValidators(ledger.ID).Members
		} else if process, err := netdir.ResolveProcess(current, name); err != nil {
			return nil, err
		} else if s.Host != "" && process.Host != s.Host {
			return nil, ir.Errorf(ir.CodeInvalidArgument, "%s belongs to host %s, not %s", name, process.Host, s.Host)
		}
		for _, member := range members {
			named[member] = true
		}
	}
	return named, nil
}

// resolve returns the chosen processes in the registry's order.
func (s Selection) resolve(directory netdir.Directory, current *registry.Registry) (processes []registry.Process, err error) {
	named, err := s.resolveNames(current)
	if err != nil {
		return nil, err
	}
	residency, err := directory.LoadResidency(current)
	if err != nil {
		return nil, err
	}
	var firstRefusal error
	records := current.Records()
	if len(named) > 0 || s.includesRetired {
		records = current.GetAllRecords()
	}
	for _, process := range records.Processes {
		if len(named) > 0 && !named[process.Name] || s.Host != "" && process.Host != s.Host {
			continue
		}
		refusal := residency.CheckProcess(&process)
		if refusal != nil {
			if state, _ := directory.GetProcessState(process.Name); state.PID != 0 {
				refusal = nil // A process that runs can always be stopped.
			}
		}
		switch {
		case refusal == nil:
			processes = append(processes, process)
		case slices.Contains(s.Names, process.Name):
			return nil, refusal
		case directory.HasProcessKeys(process.Name):
			firstRefusal = cmp.Or(firstRefusal, refusal)
		}
	}
	if len(processes) > 0 {
		return processes, nil
	}
	if firstRefusal != nil {
		return nil, firstRefusal
	}
	return nil, ir.Errorf(ir.CodeInvalidArgument,
		"%s has keys of no process with host %q and names %q; `hopgate ps` shows the hosts", directory, s.Host, s.Names)
}

// checkSingleMachine fails if processes cannot all be reachable when they run on this machine.
func checkSingleMachine(processes []registry.Process) error {
	if slices.ContainsFunc(processes, func(process registry.Process) bool {
		return process.Host != processes[0].Host && !netdir.IsLoopback(process.Address)
	}) {
		return ir.Errorf(ir.CodeInvalidArgument, "the processes belong to several hosts; name this machine with --host")
	}
	return nil
}

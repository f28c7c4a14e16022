package deploy

import (
	"os"
	"slices"

	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// Selection chooses processes. The zero value chooses all whose keys are in the directory.
type Selection struct {
	// Names, unless empty, lists process names. A ledger's name stands for its replicas.
	Names []string
	// Host, unless empty, restricts the choice to one host.
	Host string
}

func hasKeys(directory netdir.Directory, name string) bool {
	_, err := os.Stat(directory.GetProcessDirectory(name))
	return err == nil
}

// resolve returns the chosen processes in the registry's order.
func (s Selection) resolve(directory netdir.Directory, current *registry.Registry) (processes []registry.Process, err error) {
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
	for _, process := range current.Records().Processes {
		if (len(named) == 0 || named[process.Name]) && (s.Host == "" || process.Host == s.Host) && hasKeys(directory, process.Name) {
			processes = append(processes, process)
		}
	}
	for _, name := range s.Names {
		if process := current.GetProcess(name); process != nil && !hasKeys(directory, name) {
			return nil, ir.Errorf(ir.CodeInvalidArgument, "%s has no keys of %s; get them with `hopgate bundle --host %s`",
				directory, name, process.Host)
		}
	}
	if len(processes) == 0 {
		return nil, ir.Errorf(ir.CodeInvalidArgument, "%s has keys of no process with host %q and names %q; `hopgate ps` shows the hosts",
			directory, s.Host, s.Names)
	}
	return processes, nil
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

package netdir

import (
	"os"
	"slices"

	"github.com/fallowmere/hopgate/internal/atomicfile"
	"github.com/fallowmere/hopgate/registry"
)

func (d Directory) getFaultHooksPath() string { return d.join("fault-hooks") }

// EnableFaultHooks makes the directory's processes read their fault files although they are not on loopback.
func (d Directory) EnableFaultHooks() error {
	return atomicfile.Write(d.getFaultHooksPath(), nil, publicFileMode)
}

// HasFaultHooks reports whether EnableFaultHooks was called.
func (d Directory) HasFaultHooks() bool {
	_, err := os.Stat(d.getFaultHooksPath())
	return err == nil
}

// FindRemoteProcess returns a process with an address that is not on loopback, or nil.
func FindRemoteProcess(current *registry.Registry) *registry.Process {
	processes := current.GetAllRecords().Processes
	index := slices.IndexFunc(processes, func(process registry.Process) bool {
		return !IsLoopback(process.Address) || process.APIAddress != "" && !IsLoopback(process.APIAddress)
	})
	if index < 0 {
		return nil
	}
	return &processes[index]
}

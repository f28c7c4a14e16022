package netdir

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/fallowmere/hopgate/internal/atomicfile"
	"github.com/fallowmere/hopgate/internal/keys"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// HostState is what the operator's directory records about a host.
type HostState string

// The states of a host. One without a record is HostBundled, except for registry.LocalHost: see loadHostState.
const (
	// HostUnbundled hosts have no bundle, so their processes may run from the operator's directory.
	HostUnbundled HostState = "unbundled"
	// HostBundled hosts run their processes from a bundle.
	HostBundled HostState = "bundled"
)

// SaveHostState records the state of host.
func (d Directory) SaveHostState(host string, state HostState) error {
	return atomicfile.Write(d.join("hosts", host), []byte(state), publicFileMode)
}

// loadHostState takes registry.LocalHost without a record for HostUnbundled, unless the directory has the initial
// disks of an earlier release. That release recorded no bundles, so the network may have started from one.
func (d Directory) loadHostState(host string, genesis *registry.Registry) (HostState, error) {
	contents, err := os.ReadFile(d.join("hosts", host))
	switch {
	case !errors.Is(err, fs.ErrNotExist):
		return HostState(contents), err
	case host == registry.LocalHost && !d.hasAnyInitialDisk(genesis):
		return HostUnbundled, nil
	default:
		return HostBundled, nil
	}
}

func (d Directory) hasAnyInitialDisk(genesis *registry.Registry) bool {
	hasInitialDisk := func(process registry.Process) bool { return d.hasInitialDisk(process.Name) }
	return slices.ContainsFunc(genesis.Records().Processes, hasInitialDisk)
}

// IsOperator reports whether the directory is the operator's, and not a bundle.
func (d Directory) IsOperator() bool { return hasFile(d.GetOperatorDirectory()) }

// HasProcessKeys reports whether the directory has keys of the process called name.
func (d Directory) HasProcessKeys(name string) bool { return hasFile(d.GetProcessDirectory(name)) }

// HasProcessRun reports whether the process called name has ever run from the directory.
func (d Directory) HasProcessRun(name string) bool { return hasFile(d.GetLockPath(name)) }

// Residency tells which processes may run from a directory. Having a process's keys is not enough: the operator's
// directory has those of every host, and a host's has those of the replicas that have moved away.
type Residency struct {
	directory Directory
	genesis   *registry.Registry
	// Replacements is the result of MapReplacementGenerations.
	Replacements map[string]uint32
	// usedHosts has the hosts of which a process has run from the operator's directory.
	usedHosts, unbundledHosts map[string]bool
}

// LoadResidency returns the residency of the processes of current.
func (d Directory) LoadResidency(current *registry.Registry) (*Residency, error) {
	replacements := MapReplacementGenerations(current)
	r := &Residency{
		directory: d, genesis: current.Genesis(), Replacements: replacements,
		usedHosts: map[string]bool{}, unbundledHosts: map[string]bool{},
	}
	if !d.IsOperator() {
		return r, nil
	}
	for _, process := range current.GetAllRecords().Processes {
		if _, isLoaded := r.unbundledHosts[process.Host]; !isLoaded {
			state, err := d.loadHostState(process.Host, r.genesis)
			if err != nil {
				return nil, err
			}
			r.unbundledHosts[process.Host] = state == HostUnbundled
		}
		if !r.usedHosts[process.Host] && !r.isStartedByChange(&process) && r.hasRunOnCurrentHost(process.Name) {
			r.usedHosts[process.Host] = true
		}
	}
	return r, nil
}

// hasRunOnCurrentHost reports whether the process called name has run from the directory since its last replacement.
func (r *Residency) hasRunOnCurrentHost(name string) bool {
	if hasRun := r.directory.HasProcessRun(name); !hasRun || r.Replacements[name] == 0 {
		return hasRun
	}
	// The replica's start reports a damaged record. An earlier release wrote none, and deleted a replaced disk.
	generation, exists, _ := r.directory.LoadDiskGeneration(name)
	return generation >= r.Replacements[name] || !exists && r.directory.hasOpenedDisk(name)
}

// isStartedByChange reports whether a change has added or replaced process on registry.LocalHost. The change starts
// it from the operator's directory, also if the other processes run from a bundle. That ends with SaveBundledProcess.
func (r *Residency) isStartedByChange(process *registry.Process) bool {
	return process.Host == registry.LocalHost &&
		(r.Replacements[process.Name] > 0 || r.genesis.GetProcess(process.Name) == nil) && !r.isProcessBundled(process)
}

// The name includes the replacement generation, because a later replacement starts from the operator's directory.
func (r *Residency) getBundledProcessPath(process *registry.Process) string {
	return r.directory.join("bundled-processes", fmt.Sprintf("%s.%d", process.Name, r.Replacements[process.Name]))
}

func (r *Residency) isProcessBundled(process *registry.Process) bool {
	return hasFile(r.getBundledProcessPath(process))
}

// SaveBundledProcess records that a bundle has process, if it would otherwise start from the operator's directory
// and has never run there, as on a rebuilt machine.
func (r *Residency) SaveBundledProcess(process *registry.Process) error {
	if !r.isStartedByChange(process) || r.directory.HasProcessRun(process.Name) {
		return nil
	}
	return atomicfile.Write(r.getBundledProcessPath(process), nil, publicFileMode)
}

// IsHostBundled reports whether host runs from a bundle, and not from the operator's directory.
func (r *Residency) IsHostBundled(host string) bool {
	return !r.usedHosts[host] && !r.unbundledHosts[host]
}

// IsHostUsed reports whether a process of host has run from the operator's directory.
func (r *Residency) IsHostUsed(host string) bool { return r.usedHosts[host] }

// IsHostResident reports whether the host of process runs it from the operator's directory.
func (r *Residency) IsHostResident(process *registry.Process) bool {
	return !r.IsHostBundled(process.Host) || r.isStartedByChange(process)
}

// NeedsBundle reports whether new keys reach process only through a bundle.
func (r *Residency) NeedsBundle(process *registry.Process) bool {
	return process.Host != registry.LocalHost || r.IsHostBundled(process.Host) &&
		(r.genesis.GetProcess(process.Name) != nil || r.isProcessBundled(process)) &&
		!r.directory.HasProcessRun(process.Name)
}

// IsAnyHostDeployed reports whether a process may have started: from the operator's directory, from another copy of
// it, or from a bundle.
func (r *Residency) IsAnyHostDeployed() bool {
	lacksPermit := func(ledger registry.Ledger) bool { return !r.directory.HasFirstStartPermit(ledger.Name) }
	return len(r.usedHosts) > 0 || slices.Contains(slices.Collect(maps.Values(r.unbundledHosts)), false) ||
		slices.ContainsFunc(r.genesis.Records().Ledgers, lacksPermit)
}

// CheckProcess fails unless process may run from the directory.
func (r *Residency) CheckProcess(process *registry.Process) error {
	d := r.directory
	if d.IsOperator() && !r.IsHostResident(process) {
		var alternative string
		if !hasFile(d.join("hosts", process.Host)) && d.hasAnyInitialDisk(r.genesis) {
			alternative = ". An earlier release created the network and recorded no bundles; only if it has never " +
				"started, start it from the output of `hopgate bundle --host " + process.Host + "`, and run `hopgate ledger first-start --force`"
		}
		return ir.Errorf(ir.CodeInvalidArgument, "%s runs from the bundle of host %s, and %s is the operator's "+
			"directory; run the command on that host, with --dir set to its bundle%s",
			process.Name, process.Host, d, alternative)
	}
	remedy := "get them with `hopgate bundle --host " + process.Host + "`"
	if !d.IsOperator() && r.isStartedByChange(process) {
		remedy += "; if the bundle omits " + process.Name + ", it runs from the operator's directory"
	}
	if !d.HasProcessKeys(process.Name) {
		return ir.Errorf(ir.CodeInvalidArgument, "%s has no keys of %s, which belongs to host %s; "+
			"run the command there or, if this is that host, %s", d, process.Name, process.Host, remedy)
	}
	if d.IsVolumeOfOtherProcess(process.Name) {
		return ir.Errorf(ir.CodeInvalidArgument, "%s is not the volume of %s; run the command in that process's container", d, process.Name)
	}
	minGeneration := r.Replacements[process.Name]
	if minGeneration == 0 {
		return nil
	}
	if generation, ok := keys.ReadGeneration(d.GetProcessDirectory(process.Name)); !ok || generation >= minGeneration {
		return nil
	}
	if d.IsOperator() {
		remedy = "run `hopgate certificate renew " + process.Name + "`"
	}
	return ir.Errorf(ir.CodeInvalidArgument, "%s was replaced on host %s, and %s lacks its new keys; on that host, %s",
		process.Name, process.Host, d, remedy)
}

// GetHostsPath returns the path of the operator's copy of the hosts file.
func (d Directory) GetHostsPath() string {
	return filepath.Join(d.GetOperatorDirectory(), "hosts.yaml")
}

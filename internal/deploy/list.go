package deploy

import (
	"context"
	"errors"
	"net/http"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// Process is the state of a process.
type Process struct {
	Name string `json:"name"`
	Role string `json:"role"`
	// PID is 0 unless the process runs on this machine.
	PID     int    `json:"pid"`
	Running bool   `json:"running"`
	Host    string `json:"host"`
	Address string `json:"address"`
	// Unreachable is set if the process's host gives no answer, so that it is unknown whether the process runs.
	Unreachable bool `json:"unreachable,omitempty"`
	// Refusal is the error with which the process refused the directory's certificate, or this program refused its.
	Refusal string `json:"refusal,omitempty"`
	// Replica is nil for an agent.
	*Replica
}

// Replica is the part of Process that only replicas have.
type Replica struct {
	Ledger        string `json:"ledger"`
	Leader        bool   `json:"leader"`
	DataDirectory string `json:"data_directory"`
	APIAddress    string `json:"api_address"`
	// State, Height and RulesVersion are those of netdir.ReplicaStatus, or zero without an answer.
	State        string `json:"state,omitempty"`
	Height       uint64 `json:"height,omitempty"`
	RulesVersion uint32 `json:"rules_version,omitempty"`
	// AwaitsRestore, IsDiverged and IsDrained are those of netdir.ReplicaStatus.
	AwaitsRestore bool `json:"awaits_restore,omitempty"`
	IsDiverged    bool `json:"diverged,omitempty"`
	IsDrained     bool `json:"drained,omitempty"`
}

// List returns every process of the network, in the registry's order, and the retired ones that run. A process that does not run
// from directory counts as running if it belongs to another machine and answers there. logf is that of
// LoadRegistryForList.
func List(ctx context.Context, directory netdir.Directory, logf func(format string, arguments ...any)) ([]*Process, error) {
	absolute, err := filepath.Abs(string(directory))
	if err != nil {
		return nil, err
	}
	current, err := LoadRegistryForList(ctx, directory, logf)
	if err != nil {
		return nil, err
	}
	residency, err := directory.LoadResidency(current)
	if err != nil {
		return nil, err
	}
	probe, err := newProber(directory, current)
	if err != nil {
		return nil, err
	}
	var processes []*Process
	ledgers := netdir.MapReplicasToLedgers(current)
	for _, record := range current.GetAllRecords().Processes {
		process := &Process{Name: record.Name, Role: record.Role, Host: record.Host, Address: record.Address}
		if ledger := ledgers[record.Name]; ledger != nil {
			process.Replica = &Replica{
				Ledger:        ledger.Name,
				DataDirectory: netdir.Directory(absolute).GetDataDirectory(record.Name),
				APIAddress:    record.APIAddress,
			}
		}
		processes = append(processes, process)
	}
	err = forEach(processes, func(process *Process) error {
		state, err := directory.GetProcessState(process.Name)
		process.PID, process.Running = state.PID, state.PID != 0
		record := current.GetProcess(process.Name)
		isLocal := process.Running || netdir.IsLoopback(process.Address) && residency.CheckProcess(record) == nil
		if !isLocal || state.Listening && process.Replica != nil {
			probe.updateProcess(ctx, record, process)
		}
		return err
	})
	retired := mapRetiredReplicas(current)
	return slices.DeleteFunc(processes, func(process *Process) bool { return retired[process.Name] != nil && !process.Running }), err
}

// updateProcess adds to process what it reports over the network.
func (p *prober) updateProcess(ctx context.Context, record *registry.Process, process *Process) {
	var err error
	if process.Replica == nil {
		err = p.checkHealth(ctx, record)
	} else {
		var status netdir.ReplicaStatus
		status, err = p.getStatus(ctx, record)
		process.Leader, process.State, process.AwaitsRestore = status.Leader, status.State, status.AwaitsRestore || status.AwaitsPermit
		process.Height, process.RulesVersion, process.IsDiverged = status.Height, status.RulesVersion, status.IsDiverged
		process.IsDrained = status.IsDrained
	}
	response, hasResponse := errors.AsType[*responseError](err)
	switch {
	case hasResponse && response.statusCode == http.StatusForbidden || ir.GetCode(err) == ir.CodeUnauthorized:
		process.Running, process.Refusal = true, err.Error()
	case err == nil || hasResponse:
		process.Running = true
	default:
		process.Unreachable = !process.Running && !errors.Is(err, syscall.ECONNREFUSED)
	}
}

// CheckAccess fails if a replica among processes has a Refusal, and none has reported its state.
func CheckAccess(processes []*Process) (err error) {
	for _, process := range processes {
		switch {
		case process.Replica == nil:
		case process.State != "":
			return nil
		case process.Refusal != "" && err == nil:
			err = ir.Errorf(ir.CodeUnauthorized, "no replica reports its state; %s: %s", process.Name, process.Refusal)
		}
	}
	return err
}

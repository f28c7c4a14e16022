package deploy

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/probe"
	"github.com/fallowmere/hopgate/internal/timeutil"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// drainTimeout bounds each wait for the other members, and that for the handovers, which normally takes under a second.
const drainTimeout = 30 * time.Second

// Errors of Drainer.Drain, after which the other groups can still spare the processes.
var (
	ErrDrainUnsupported = errors.New("that needs the operator's directory or the host's bundle, and this release on the host")
	ErrStillLeading     = errors.New("no other member has taken the leadership; see `hopgate health`")
)

// Drainer prepares processes of one host to be stopped together. A drained process hands over its leadership, takes
// none by choice, and counts as stopped for other drains. That ends when it restarts.
type Drainer struct {
	probe     *prober
	current   *registry.Registry
	host      string
	processes []registry.Process
	// omitted has the selected replicas of retired ledgers that run only in part. They are not drained, and not in processes.
	omitted []registry.Process
	// hasNames is set if the selection names its processes.
	hasNames bool
}

// NewDrainer returns the Drainer of the processes of selection.Host, or of those among them that it names.
func NewDrainer(ctx context.Context, directory netdir.Directory, selection Selection) (*Drainer, error) {
	current, err := LoadNewestRegistry(ctx, directory)
	if err != nil {
		return nil, err
	}
	named, err := selection.resolveNames(current)
	if err != nil {
		return nil, err
	}
	d := &Drainer{current: current, host: selection.Host, hasNames: len(named) > 0}
	if d.probe, err = newProber(directory, current); err != nil {
		return nil, err
	}
	retired := mapRetiredReplicas(current)
	// A retired ledger that runs only in part may be unable to hand over, and must not prevent maintenance.
	runsInFull := func(id ir.LedgerID) bool {
		return len(ListReplicaStatuses(ctx, d.probe.credentials, current, id)) == len(current.GetValidators(id).Members)
	}
	for _, process := range current.GetAllRecords().Processes {
		switch record := retired[process.Name]; {
		case process.Host != d.host || d.hasNames && !named[process.Name]:
		case record == nil || runsInFull(record.ID):
			d.processes = append(d.processes, process)
		default:
			d.omitted = append(d.omitted, process)
		}
	}
	return d, nil
}

// CountProcesses returns the number of the selected processes.
func (d *Drainer) CountProcesses() int { return len(d.processes) }

// CountOmittedReplicas returns the number of the host's retired replicas that CountProcesses lacks.
func (d *Drainer) CountOmittedReplicas() int { return len(d.omitted) }

// IsWholeNetwork reports whether every process is selected.
func (d *Drainer) IsWholeNetwork() bool {
	return isWholeNetwork(d.current, d.processes)
}

func (d *Drainer) isSelected(name string) bool {
	return slices.ContainsFunc(d.processes, func(process registry.Process) bool { return process.Name == name })
}

// listGroups returns the groups with a selected member, without the signers that no link uses any more.
func (d *Drainer) listGroups() []topology.QuorumGroup {
	records, isUsed := *d.current.GetAllRecords(), map[string]bool{}
	if d.hasNames {
		records = *d.current.Records() // A retired ledger can always be stopped by name.
	}
	for _, ledger := range records.Ledgers {
		isUsed[ledger.Validators] = true
		for _, profile := range d.current.GetOutbound(ledger.ID) {
			for _, keySet := range profile.KeySets {
				isUsed[keySet.Name] = isUsed[keySet.Name] || !profile.Link.Removed
			}
		}
	}
	records.KeySets = slices.DeleteFunc(slices.Clone(records.KeySets), func(keySet registry.KeySet) bool { return !isUsed[keySet.Name] })
	return slices.DeleteFunc(topology.ListQuorumGroups(&records), func(group topology.QuorumGroup) bool {
		return !slices.ContainsFunc(group.Members, d.isSelected)
	})
}

// memberState is the result of a probe of one member of a group.
type memberState struct {
	isRunning, isDrained bool
	// err is why the group cannot count on the member.
	err error
}

func (d *Drainer) probeMember(ctx context.Context, name string) memberState {
	process := d.current.GetProcess(name)
	status, err := probe.FetchStatus(ctx, d.probe.credentials, process, probe.StatusRequest{})
	state := memberState{isRunning: err == nil || CheckListening(ctx, process) == nil, isDrained: status.IsDrained}
	switch {
	case d.isSelected(name):
	case status.IsDrained:
		state.err = newDrainedError(process.Host)
	case status.IsRestartPending:
		state.err = errRestartPending
	default:
		state.err = d.probe.checkReady(ctx, d.current, process, status, err)
	}
	return state
}

// probeQuorums fails if a group runs with a quorum, and has too few ready members without the selected ones.
// mayRecover is set unless stopped and drained members alone cause that.
func (d *Drainer) probeQuorums(ctx context.Context) (mayRecover bool, err error) {
	groups, states := d.listGroups(), map[string]memberState{}
	var mutex sync.Mutex
	_ = forEach(listPeers("", groups), func(name string) error {
		state := d.probeMember(ctx, name)
		mutex.Lock()
		defer mutex.Unlock()
		states[name] = state
		return nil
	})
	var broken []string
	causes, mayRecover, retired := map[string]bool{}, true, mapRetiredReplicas(d.current)
	for _, group := range groups {
		runningCount, stayingCount, readyCount, isAffected, threshold := 0, 0, 0, false, len(group.Members)-group.Tolerance
		for _, name := range group.Members {
			if states[name].isRunning {
				runningCount, isAffected = runningCount+1, isAffected || d.isSelected(name)
			}
			if !d.isSelected(name) && states[name].isRunning && !states[name].isDrained {
				stayingCount++
			}
			if !d.isSelected(name) && states[name].err == nil {
				readyCount++
			}
		}
		if !isAffected || runningCount < threshold || readyCount >= threshold || d.probe.isUnstarted(ctx, d.current, group) {
			continue
		}
		if retired[group.Members[0]] != nil && (runningCount < len(group.Members) || readyCount == 0) {
			continue // A retired ledger that runs only in part, or does not serve, must not prevent maintenance.
		}
		mayRecover = mayRecover && stayingCount >= threshold
		broken = append(broken, fmt.Sprintf("%s (%d ready members left, %d needed)", group.Name, readyCount, threshold))
		for _, name := range group.Members {
			if err := states[name].err; err != nil {
				causes[fmt.Sprintf("%s on host %s (%v)", name, d.current.GetProcess(name).Host, err)] = true
			}
		}
	}
	if len(broken) == 0 || ctx.Err() != nil {
		return false, ctx.Err()
	}
	detail := ""
	if len(causes) > 0 {
		detail = ". Not ready: " + joinFirst(slices.Sorted(maps.Keys(causes)))
	}
	return mayRecover, ir.Errorf(ir.CodeUnavailable, "stopping host %s would break the quorum of %s%s", d.host, joinFirst(broken), detail)
}

// joinFirst lists the first few of items.
func joinFirst(items []string) string {
	const maxCount = 4
	if len(items) > maxCount {
		return fmt.Sprintf("%s and %d more", strings.Join(items[:maxCount], ", "), len(items)-maxCount)
	}
	return strings.Join(items, ", ")
}

// CheckQuorums fails if stopping the processes would break the quorum of a ledger, a signer group or a link's relayers.
// It waits for members that are slow, recovering or in an election.
func (d *Drainer) CheckQuorums(ctx context.Context) error {
	for start := time.Now(); ; {
		if mayRecover, err := d.probeQuorums(ctx); !mayRecover || time.Since(start) > drainTimeout || !timeutil.Sleep(ctx, lossPollInterval) {
			return err
		}
	}
}

// SetDrained starts or ends the drain of the running processes.
func (d *Drainer) SetDrained(ctx context.Context, isDrained bool) error {
	if !isDrained { // An earlier drain may have included them. One that does not answer must not fail the command.
		_ = forEach(d.omitted, func(process registry.Process) error {
			_, _ = probe.FetchStatus(ctx, d.probe.credentials, &process, probe.StatusRequest{IsDrained: &isDrained})
			return nil
		})
	}
	return forEach(d.processes, func(process registry.Process) error {
		status, err := retrySlowProbe(ctx, &process, func() (probe.Status, error) {
			return probe.FetchStatus(ctx, d.probe.credentials, &process, probe.StatusRequest{IsDrained: &isDrained})
		})
		switch {
		case err == nil && status.IsDrained != isDrained || errors.Is(err, probe.ErrStatusUnsupported):
			return fmt.Errorf("%s has not changed its drain: %w", process.Name, ErrDrainUnsupported)
		case err != nil && CheckListening(ctx, &process) == nil:
			return fmt.Errorf("%s runs, and has not changed its drain (%w): %w", process.Name, err, ErrDrainUnsupported)
		}
		return ctx.Err()
	})
}

// ListLeaders returns the names of the processes that lead their ledgers. It omits a retired ledger that the selection
// names, which may have no member left to take over.
func (d *Drainer) ListLeaders(ctx context.Context) (names []string) {
	var mutex sync.Mutex
	retired := mapRetiredReplicas(d.current)
	_ = forEach(d.processes, func(process registry.Process) error {
		if process.Role == registry.RoleReplica && (!d.hasNames || retired[process.Name] == nil) {
			status, err := retrySlowProbe(ctx, &process, func() (netdir.ReplicaStatus, error) { return d.probe.getStatus(ctx, &process) })
			if err == nil && (status.IsElected || status.Leader) {
				mutex.Lock()
				defer mutex.Unlock()
				names = append(names, process.Name)
			}
		}
		return nil
	})
	slices.Sort(names)
	return names
}

// Drain drains the processes if their groups can spare them, and returns once none leads. It checks again after it
// has drained them, so that at least one of two concurrent drains sees the other.
func (d *Drainer) Drain(ctx context.Context, onProgress func(leaderCount int)) error {
	if err := d.CheckQuorums(ctx); err != nil {
		return err
	}
	drainErr := d.SetDrained(ctx, true)
	if err := d.CheckQuorums(ctx); err != nil {
		_ = d.SetDrained(context.WithoutCancel(ctx), false) // A process that misses it only keeps avoiding the leadership.
		return err
	}
	if drainErr != nil {
		return drainErr
	}
	for start, previousCount := time.Now(), 0; ; {
		leaders := d.ListLeaders(ctx)
		if len(leaders) == 0 {
			return d.CheckQuorums(ctx) // It returns once the new leaders serve.
		}
		if time.Since(start) > drainTimeout {
			return fmt.Errorf("%s still leads: %w", joinFirst(leaders), ErrStillLeading)
		}
		if len(leaders) != previousCount {
			previousCount = len(leaders)
			onProgress(previousCount)
		}
		if !timeutil.Sleep(ctx, 2*pollInterval) {
			return ctx.Err()
		}
	}
}

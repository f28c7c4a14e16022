package deploy

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/timeutil"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/registry"
)

const (
	// maxBatchSize bounds the processes that restart at once, since a start costs CPU time.
	maxBatchSize = 16
	// reconnectDelay lets the peers of a restarted agent reconnect before the next member stops.
	reconnectDelay = time.Second
)

// errNotRunning makes a rolling restart skip a process that has stopped since the command's start.
var errNotRunning = errors.New("the process is not running")

// RestartRolling restarts the selected processes that run from directory with options.Executable,
// and returns their number. At most one member of each ledger, signer group and relayer pair is
// down at a time. It ends with an error instead of stopping a process that its group needs.
func RestartRolling(ctx context.Context, directory netdir.Directory, options Options) (int, error) {
	options.includesRetired = true
	l, err := newLauncher(directory, options)
	if err != nil {
		return 0, err
	}
	lock, err := directory.LockRestarts(ctx)
	if err != nil {
		return 0, err
	}
	defer lock.Close()
	if err := l.checkBinary(ctx); err != nil {
		return 0, fmt.Errorf("no process was restarted: %w", err)
	}
	stopped, err := l.listStopped()
	if err != nil {
		return 0, err
	}
	pending := slices.DeleteFunc(l.processes, func(process registry.Process) bool { return slices.Contains(stopped, process) })
	if err := l.checkResidency(pending); err != nil {
		return 0, fmt.Errorf("no process was restarted: %w", err)
	}
	groups := map[string][]topology.QuorumGroup{}
	for _, group := range topology.ListQuorumGroups(l.current.GetAllRecords()) {
		for _, member := range group.Members {
			groups[member] = append(groups[member], group)
		}
	}
	// A retired ledger can spare its current replicas only after the others, such as a paused one, have restarted.
	optional := l.inspectOptionalReplicas(ctx)
	var lagging, others []registry.Process
	for _, process := range pending {
		if replica, isOptional := optional[process.Name]; isOptional && !replica.isCurrent {
			lagging = append(lagging, process)
		} else {
			others = append(others, process)
		}
	}
	pending = slices.Concat(lagging, others)
	var restartedCount atomic.Int32
	doneCount, totalCount := 0, len(pending)
	for len(pending) > 0 {
		var batch []registry.Process
		batch, pending = splitBatch(pending, groups)
		if err := forEach(batch, func(process registry.Process) error {
			var err error
			if replica, isOptional := optional[process.Name]; isOptional && !replica.canLedgerServe {
				err = l.restartWithoutQuorum(ctx, process.Name)
			} else {
				err = l.restartProcess(ctx, &process, groups[process.Name])
			}
			if err == nil {
				restartedCount.Add(1)
			} else if errors.Is(err, errNotRunning) {
				return nil
			}
			return err
		}); err != nil {
			return int(restartedCount.Load()), err
		}
		doneCount += len(batch)
		l.OnProgress(doneCount, totalCount)
	}
	return int(restartedCount.Load()), nil
}

// checkResidency fails if one of the running processes could not start again from the directory.
func (l *launcher) checkResidency(running []registry.Process) error {
	residency, err := l.directory.LoadResidency(l.current)
	if err != nil {
		return err
	}
	for _, process := range running {
		if err := residency.CheckProcess(&process); err != nil {
			return fmt.Errorf("%w. `hopgate down %s` stops it here", err, process.Name)
		}
	}
	return nil
}

// splitBatch returns processes of which no two share a group, and the others.
func splitBatch(processes []registry.Process, groups map[string][]topology.QuorumGroup) (batch, remaining []registry.Process) {
	isAffected := map[string]bool{}
	for _, process := range processes {
		if len(batch) == maxBatchSize || slices.ContainsFunc(groups[process.Name], func(group topology.QuorumGroup) bool {
			return isAffected[group.Name]
		}) {
			remaining = append(remaining, process)
			continue
		}
		batch = append(batch, process)
		for _, group := range groups[process.Name] {
			isAffected[group.Name] = true
		}
	}
	return batch, remaining
}

// restartWithoutQuorum restarts a replica of a retired ledger that cannot serve, because `registry activate-rules` checks
// its release. It returns errNotRunning if the replica does not start again.
func (l *launcher) restartWithoutQuorum(ctx context.Context, name string) error {
	startCtx, cancel := context.WithTimeout(ctx, min(l.Timeout, stopTimeout+partialTimeout))
	defer cancel()
	_, err := l.stopAndStart(startCtx, name, true)
	if err == nil || errors.Is(err, errNotRunning) {
		return err
	}
	return l.skipRetiredReplica(ctx, name, err)
}

// skipRetiredReplica reports err, the failure of the retired replica called name, and returns errNotRunning unless ctx has ended.
func (l *launcher) skipRetiredReplica(ctx context.Context, name string, err error) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	l.OnRetiredFailure(name, err)
	return errNotRunning
}

func (l *launcher) restartProcess(ctx context.Context, process *registry.Process, groups []topology.QuorumGroup) error {
	checkRunning := func() error {
		state, err := l.directory.GetProcessState(process.Name)
		if err == nil && state.PID == 0 {
			return errNotRunning
		}
		return err
	}
	if err := checkRunning(); err != nil {
		return err
	}
	isPermanent, isOptional := needsOperator, len(l.Names) == 0 && mapRetiredReplicas(l.current)[process.Name] != nil
	if isOptional {
		isPermanent = func(err error) bool { return err != nil && !errors.Is(err, errRestartPending) }
	}
	unlock, err := l.lockGroups(ctx, process.Name, groups, isPermanent)
	if isOptional && isPermanent(err) {
		return l.skipRetiredReplica(ctx, process.Name, err) // A retired ledger that serves only in part must not end the upgrade of the others.
	}
	if err != nil {
		return err
	}
	defer unlock()
	if err := ctx.Err(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, l.Timeout)
	defer cancel()
	// Only a process that listens has published whether it is supervised.
	if err = l.waitUntilListening(ctx, process.Name, checkRunning); err == nil {
		checkRunning, err = l.stopAndStart(ctx, process.Name, true)
	}
	if err != nil {
		return fmt.Errorf("the rolling restart ended early: %w", err)
	}
	if process.Role != registry.RoleReplica {
		timeutil.Sleep(ctx, reconnectDelay)
		return ctx.Err()
	}
	if err := l.waitUntilListening(ctx, process.Name, checkRunning); err != nil {
		return err
	}
	if l.probe.isUnstarted(ctx, l.refreshRegistry(), groups[0]) {
		return nil // It becomes healthy with its ledger's first start.
	}
	return l.waitUntilHealthy(ctx, process.Name, checkRunning)
}

// stopAndStart is startProcess for a process that may be running. It leaves the start of a supervised one to
// its service manager. With skipsStopped, it returns errNotRunning instead of starting a process that it did not stop.
func (l *launcher) stopAndStart(
	ctx context.Context, name string, skipsStopped bool,
) (checkRunning func() error, err error) {
	state, err := stopProcess(ctx, l.directory, name)
	if err != nil {
		return nil, err
	}
	if skipsStopped && state.PID == 0 {
		return nil, errNotRunning
	}
	if !state.Supervised {
		if err := l.waitForPorts(ctx, []registry.Process{*l.current.GetProcess(name)}); err != nil {
			return nil, err
		}
		return l.startProcess(ctx, name)
	}
	checkRunning = func() error { return nil }
	return checkRunning, l.waitUntilListening(ctx, name, checkRunning)
}

// RestartProcess stops the process called name if it runs from directory, and returns once it listens again.
// It checks no quorum.
func RestartProcess(ctx context.Context, directory netdir.Directory, name string) error {
	l, err := newLauncher(directory, Options{Selection: Selection{Names: []string{name}}})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, l.Timeout)
	defer cancel()
	_, err = l.stopAndStart(ctx, name, false)
	return err
}

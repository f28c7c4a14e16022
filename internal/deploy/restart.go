package deploy

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/probe"
	"github.com/fallowmere/hopgate/internal/timeutil"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

const (
	// maxBatchSize bounds the processes that restart at once, since a start costs CPU time.
	maxBatchSize = 16
	// reconnectDelay lets the peers of a restarted agent reconnect before the next member stops.
	reconnectDelay = time.Second
	// quorumTimeout lets a stopped member start again before a restart is refused.
	quorumTimeout = 3 * time.Second
	// maxRestartBackoff bounds the random delay after a conflict with another host's rolling restart.
	maxRestartBackoff = time.Second
)

var errRestartPending = errors.New("another command has not finished its rolling restart")

// RestartRolling restarts the selected processes that run from directory with options.Executable,
// and returns their number. At most one member of each ledger, signer group and relayer pair is
// down at a time. It ends with an error instead of stopping a process that its group needs.
func RestartRolling(ctx context.Context, directory netdir.Directory, options Options) (int, error) {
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
	for _, group := range topology.ListQuorumGroups(l.current.Records()) {
		for _, member := range group.Members {
			groups[member] = append(groups[member], group)
		}
	}
	doneCount, totalCount := 0, len(pending)
	for len(pending) > 0 {
		var batch []registry.Process
		batch, pending = splitBatch(pending, groups)
		if err := forEach(batch, func(process registry.Process) error {
			return l.restartProcess(ctx, &process, groups[process.Name])
		}); err != nil {
			return doneCount, err
		}
		doneCount += len(batch)
		l.OnProgress(doneCount, totalCount)
	}
	return doneCount, nil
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

// checkMember fails unless member is healthy, can sign and is not being restarted. The order matters: a restart
// that has ended before the status request may have left the member unhealthy.
func (l *launcher) checkMember(ctx context.Context, member *registry.Process) error {
	status, err := probe.FetchStatus(ctx, l.probe.credentials, member, probe.StatusRequest{})
	switch {
	case errors.Is(err, probe.ErrStatusUnsupported):
	case err != nil:
		return err
	case status.IsRestartPending:
		return errRestartPending
	case netdir.LacksActiveKey(l.refreshRegistry(), member.Name, status.SigningKeys):
		return errKeyMissing
	}
	return l.probe.checkHealth(ctx, member)
}

// checkQuorumWithout fails unless enough other members of group are healthy. A group that tolerates
// no failure needs all of them, and pauses during the restart. It waits for members that are slow or
// recovering until ctx ends, and for members that refuse connections only for quorumTimeout.
func (l *launcher) checkQuorumWithout(ctx context.Context, name string, group topology.QuorumGroup) error {
	limit := max(1, group.Tolerance)
	for start := time.Now(); ; {
		var unhealthy []string
		stoppedCount := 0
		for _, member := range group.Members {
			if member == name {
				continue
			}
			err := l.checkMember(ctx, l.current.GetProcess(member))
			if errors.Is(err, errRestartPending) {
				return fmt.Errorf("%s was not restarted, because %w of %s", name, err, member)
			}
			if err != nil {
				unhealthy = append(unhealthy, fmt.Sprintf("%s (%v)", member, err))
			}
			if errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, errKeyMissing) {
				stoppedCount++
			}
		}
		if len(unhealthy) < limit {
			return nil
		}
		if stoppedCount >= limit && time.Since(start) > quorumTimeout || !timeutil.Sleep(ctx, 4*pollInterval) {
			return ir.Errorf(ir.CodeUnavailable, "restarting %s would stop %s, because these members are not ready: %s; start them first with `hopgate up`",
				name, group.Name, strings.Join(unhealthy, ", "))
		}
	}
}

// lockGroups returns once groups can spare the process called name, and keeps the rolling restarts of all hosts from
// stopping another member until the result is closed. Each restart announces itself before it asks the other members,
// so at least one of two concurrent restarts sees the other. It then withdraws for a random time.
func (l *launcher) lockGroups(ctx context.Context, name string, groups []topology.QuorumGroup) (io.Closer, error) {
	ctx, cancel := context.WithTimeout(ctx, l.Timeout)
	defer cancel()
	for {
		announcement, err := l.directory.AnnounceRestart(ctx, name)
		if err != nil {
			return nil, err
		}
		for _, group := range groups {
			if err == nil {
				err = l.checkQuorumWithout(ctx, name, group)
			}
		}
		if err == nil {
			return announcement, nil
		}
		err = errors.Join(err, announcement.Close())
		if !errors.Is(err, errRestartPending) || !timeutil.Sleep(ctx, rand.N(maxRestartBackoff)) {
			return nil, err
		}
	}
}

func (l *launcher) restartProcess(ctx context.Context, process *registry.Process, groups []topology.QuorumGroup) error {
	lock, err := l.lockGroups(ctx, process.Name, groups)
	if err != nil {
		return err
	}
	defer lock.Close()
	ctx, cancel := context.WithTimeout(ctx, l.Timeout)
	defer cancel()
	checkRunning, err := l.stopAndStart(ctx, process.Name)
	if err != nil {
		return fmt.Errorf("the rolling restart ended early: %w", err)
	}
	if process.Role != registry.RoleReplica {
		timeutil.Sleep(ctx, reconnectDelay)
		return ctx.Err()
	}
	return l.waitUntilHealthy(ctx, process.Name, checkRunning)
}

// stopAndStart is startProcess for a process that may be running. It leaves the start of a supervised one to
// its service manager.
func (l *launcher) stopAndStart(ctx context.Context, name string) (checkRunning func() error, err error) {
	state, err := stopProcess(ctx, l.directory, name)
	if err != nil {
		return nil, err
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
	_, err = l.stopAndStart(ctx, name)
	return err
}

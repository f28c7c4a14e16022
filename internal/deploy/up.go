package deploy

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/timeutil"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

const (
	// partialTimeout is how long a part of the network waits for its ledgers to have a quorum.
	partialTimeout = 10 * time.Second
	// exitDelay covers the time for which a killed process still holds its lock.
	exitDelay = 200 * time.Millisecond
)

// UpResult is what Up did.
type UpResult struct {
	Started        int `json:"started"`
	AlreadyRunning int `json:"already_running"`
	// Waiting counts the started replicas that listen, but whose ledger has no quorum yet.
	Waiting int `json:"waiting"`
}

// Up starts the selected processes that are not running, detached from the caller. It returns when
// they are ready: agents listen, and replicas serve reads. If only a part of the network is
// selected, a replica whose ledger has no quorum is no error. After an error, the processes that
// did start keep running.
func Up(ctx context.Context, directory netdir.Directory, options Options) (UpResult, error) {
	l, err := newLauncher(directory, options)
	if err != nil {
		return UpResult{}, err
	}
	if err := checkSingleMachine(l.processes); err != nil {
		return UpResult{}, err
	}
	stopped, err := l.listStopped()
	if err == nil && len(stopped) < len(l.processes) {
		timeutil.Sleep(ctx, exitDelay)
		err = ctx.Err()
		if err == nil {
			stopped, err = l.listStopped()
		}
	}
	if err == nil {
		err = CheckPorts(stopped)
	}
	if err != nil {
		return UpResult{}, err
	}
	waitingCount, err := l.startAll(ctx, stopped)
	return UpResult{
		Started:        len(stopped),
		AlreadyRunning: len(l.processes) - len(stopped),
		Waiting:        waitingCount,
	}, errors.Join(ctx.Err(), err)
}

func (l *launcher) listStopped() (stopped []registry.Process, err error) {
	for _, process := range l.processes {
		state, err := l.directory.GetProcessState(process.Name)
		if err != nil {
			return nil, err
		}
		if state.PID == 0 {
			stopped = append(stopped, process)
		}
	}
	return stopped, nil
}

// startAll starts processes, waits for them, and returns the number of replicas without a quorum.
func (l *launcher) startAll(ctx context.Context, processes []registry.Process) (int, error) {
	ctx, cancel := context.WithTimeout(ctx, l.Timeout)
	defer cancel()
	var runningChecks sync.Map
	if err := forEach(processes, func(process registry.Process) error {
		checkRunning, err := l.startProcess(ctx, process.Name)
		runningChecks.Store(process.Name, checkRunning)
		return err
	}); err != nil {
		return 0, err
	}
	isPartial := len(l.processes) < len(l.current.Records().Processes)
	if isPartial {
		ctx, cancel = context.WithTimeout(ctx, partialTimeout)
		defer cancel()
	}
	var doneCount, waitingCount atomic.Int32
	ledgers := netdir.MapReplicasToLedgers(l.current)
	err := forEach(processes, func(process registry.Process) error {
		defer func() { l.OnProgress(int(doneCount.Add(1)), len(processes)) }()
		stored, _ := runningChecks.Load(process.Name)
		checkRunning := stored.(func() error)
		ledger := ledgers[process.Name]
		if ledger == nil {
			return checkRunning()
		}
		if !isPartial || l.hasRunningMajority(ctx, ledger) {
			if err := l.probe.waitUntilHealthy(ctx, &process, checkRunning); !isPartial || ir.GetCode(err) != ir.CodeUnavailable {
				return err
			}
		}
		waitingCount.Add(1)
		return checkRunning()
	})
	return int(waitingCount.Load()), err
}

// hasRunningMajority reports whether enough of ledger's replicas answer to elect a leader. A first
// election among an odd number of replicas needs one more than a majority.
func (l *launcher) hasRunningMajority(ctx context.Context, ledger *registry.Ledger) bool {
	statuses := ListReplicaStatuses(ctx, l.probe.credentials, l.current, ledger.ID)
	memberCount := len(l.current.GetValidators(ledger.ID).Members)
	if !slices.ContainsFunc(statuses, func(status netdir.ReplicaStatus) bool { return status.Term > 1 }) {
		return len(statuses) > (memberCount+1)/2
	}
	return len(statuses) > memberCount/2
}

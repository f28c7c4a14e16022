package deploy

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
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
	// Waiting counts the selected replicas that listen, but whose ledger has no quorum yet or waits for a witness.
	Waiting int `json:"waiting"`
	// WaitingForWitness counts the second kind, and Witnesses lists one witness of each of their ledgers as text.
	WaitingForWitness int    `json:"waiting_for_witness,omitempty"`
	Witnesses         string `json:"-"`
}

// Up starts the selected processes that are not running, detached from the caller. It returns when
// all selected ones are ready: agents listen, and replicas serve reads. If only a part of the network is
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
		err = l.waitForPorts(ctx, stopped)
	}
	if err != nil {
		return UpResult{}, err
	}
	waitingCount, err := l.startAll(ctx, stopped)
	var witnesses map[string]string
	if waitingCount > 0 {
		witnesses = l.mapAwaitedWitnesses(ctx)
	}
	return UpResult{
		Started:           len(stopped),
		AlreadyRunning:    len(l.processes) - len(stopped),
		Waiting:           waitingCount,
		WaitingForWitness: len(witnesses),
		Witnesses:         strings.Join(slices.Compact(slices.Sorted(maps.Values(witnesses))), ", "),
	}, errors.Join(ctx.Err(), err, l.checkSkippedReplacements(ctx))
}

// checkSkippedReplacements fails if the selection is a bundle's whole host, and omits a replaced replica of that
// host that runs nowhere, because the directory lacks its keys.
func (l *launcher) checkSkippedReplacements(ctx context.Context) error {
	host := l.processes[0].Host
	if len(l.Names) > 0 || host == registry.LocalHost || l.directory.IsOperator() {
		return nil
	}
	current := l.refreshRegistry() // The started processes may have fetched the replacement.
	residency, err := l.directory.LoadResidency(current)
	if err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(residency.Replacements)) {
		if process := current.GetProcess(name); process.Host == host {
			if err := residency.CheckProcess(process); err != nil && CheckListening(ctx, process) != nil {
				return fmt.Errorf("%s was skipped: %w", name, err)
			}
		}
	}
	return nil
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

// startAll starts stopped, waits for every selected process, and returns the number of replicas without a quorum.
func (l *launcher) startAll(ctx context.Context, stopped []registry.Process) (int, error) {
	ctx, cancel := context.WithTimeout(ctx, l.Timeout)
	defer cancel()
	var runningChecks sync.Map
	if err := forEach(l.processes, func(process registry.Process) (err error) {
		checkRunning := func() error { return l.checkLockHeld(process.Name) }
		if slices.Contains(stopped, process) {
			checkRunning, err = l.startProcess(ctx, process.Name)
		} else {
			err = l.waitUntilListening(ctx, process.Name, checkRunning)
		}
		runningChecks.Store(process.Name, checkRunning)
		return err
	}); err != nil {
		return 0, err
	}
	isPartial := len(l.processes) < len(l.current.Records().Processes)
	quorumCtx, cancel := context.WithTimeout(ctx, partialTimeout)
	defer cancel()
	var doneCount, waitingCount atomic.Int32
	ledgers := netdir.MapReplicasToLedgers(l.current)
	err := forEach(l.processes, func(process registry.Process) error {
		defer func() { l.OnProgress(int(doneCount.Add(1)), len(l.processes)) }()
		stored, _ := runningChecks.Load(process.Name)
		checkRunning := func() error { return cmp.Or(stored.(func() error)(), l.checkCertificate(process.Name)) }
		ledger := ledgers[process.Name]
		if ledger == nil {
			if err := checkRunning(); err != nil || !isPartial {
				return err
			}
			// The first ledger is the default sequencer, so it has a revocation before the others.
			return l.checkCertificateWithPeers(ctx, process.Name, &l.current.Records().Ledgers[0])
		}
		if isPartial && l.hasRunningMajority(ctx, ledger) {
			err := l.waitUntilHealthy(quorumCtx, process.Name, checkRunning)
			if ir.GetCode(err) != ir.CodeUnavailable {
				return err
			}
		}
		if !isPartial || !l.isWaitingForPeers(ctx, process.Name, ledger) {
			return l.waitUntilHealthy(ctx, process.Name, checkRunning)
		}
		waitingCount.Add(1)
		return cmp.Or(checkRunning(), l.checkCertificateWithPeers(ctx, process.Name, ledger))
	})
	if ir.GetCode(err) == ir.CodeUnauthorized {
		// The other processes may have fetched a revision since, which tells a replacement from a revocation.
		err = cmp.Or(forEach(l.processes, func(p registry.Process) error { return l.checkNotMoved(p.Name) }), err)
	}
	return int(waitingCount.Load()), err
}

// isWaitingForPeers reports whether the replica called name says that it knows no leader, or no replica of its
// ledger serves. Any other replica becomes ready without the start of another process.
func (l *launcher) isWaitingForPeers(ctx context.Context, name string, ledger *registry.Ledger) bool {
	current := l.refreshRegistry()
	body, _ := l.selectProber().sendRequest(ctx, http.MethodGet, current.GetProcess(name), "/healthz")
	var health struct {
		LeaderName string `json:"leader_name"`
	}
	return json.Unmarshal(body, &health) == nil && health.LeaderName == "" ||
		len(ListHealthyReplicas(ctx, l.selectProber().credentials, current, ledger.ID)) == 0
}

// mapAwaitedWitnesses maps each selected replica whose ledger waits for a witness to the name of that witness.
func (l *launcher) mapAwaitedWitnesses(ctx context.Context) map[string]string {
	current, witnesses := l.refreshRegistry(), map[string]string{}
	var mutex sync.Mutex
	var group sync.WaitGroup
	for _, ledger := range current.Records().Ledgers {
		selected := slices.DeleteFunc(slices.Clone(l.processes), func(process registry.Process) bool {
			return !slices.Contains(current.GetValidators(ledger.ID).Members, process.Name)
		})
		if len(selected) == 0 {
			continue
		}
		group.Go(func() {
			statuses := ListReplicaStatuses(ctx, l.selectProber().credentials, current, ledger.ID)
			index := slices.IndexFunc(statuses, func(s netdir.ReplicaStatus) bool { return s.AwaitedWitness != "" })
			if index < 0 {
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			for _, process := range selected {
				witnesses[process.Name] = statuses[index].AwaitedWitness
			}
		})
	}
	group.Wait()
	return witnesses
}

// checkLockHeld fails unless the process called name runs.
func (l *launcher) checkLockHeld(name string) error {
	state, err := l.directory.GetProcessState(name)
	if err == nil && state.PID == 0 {
		return fmt.Errorf("%s stopped; see %s", name, l.directory.GetLogPath(name))
	}
	return err
}

// hasRunningMajority reports whether enough of ledger's replicas answer to elect a leader. A first
// election among an odd number of replicas needs one more than a majority.
func (l *launcher) hasRunningMajority(ctx context.Context, ledger *registry.Ledger) bool {
	statuses := ListReplicaStatuses(ctx, l.selectProber().credentials, l.current, ledger.ID)
	memberCount := len(l.current.GetValidators(ledger.ID).Members)
	if !slices.ContainsFunc(statuses, func(status netdir.ReplicaStatus) bool { return status.Term > 1 }) {
		return len(statuses) > (memberCount+1)/2
	}
	return len(statuses) > memberCount/2
}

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
	// Waiting counts the selected replicas that listen, but whose ledger has no quorum yet, or waits for a witness or a restore.
	Waiting int `json:"waiting"`
	// WaitingForWitness counts the second kind, and Witnesses lists one witness of each of their ledgers as text.
	WaitingForWitness int    `json:"waiting_for_witness,omitempty"`
	Witnesses         string `json:"-"`
	// WaitingForRestore counts the selected replicas of CopiedLedgers, which have too few original disks.
	WaitingForRestore int      `json:"waiting_for_restore,omitempty"`
	CopiedLedgers     []string `json:"copied_ledgers,omitempty"`
	// WaitingForClocks counts those of UnsynchronizedLedgers, which wait for a time service after a reboot.
	WaitingForClocks      int      `json:"waiting_for_clocks,omitempty"`
	UnsynchronizedLedgers []string `json:"unsynchronized_ledgers,omitempty"`
	// Diverged counts those of DivergedLedgers, in which no state has a majority.
	Diverged        int      `json:"diverged,omitempty"`
	DivergedLedgers []string `json:"diverged_ledgers,omitempty"`
	// WaitingForFirstStart counts those of EmptyLedgers, of which no running replica has data.
	WaitingForFirstStart int      `json:"waiting_for_first_start,omitempty"`
	EmptyLedgers         []string `json:"empty_ledgers,omitempty"`
}

// Up starts the selected processes that are not running, detached from the caller. It returns when
// all selected ones are ready: agents listen, and replicas serve reads. If only a part of the network is
// selected, a replica whose ledger has no quorum is no error. Nor is one in a bundle that awaits its first start. After an error, the processes that
// did start keep running. The replicas of a retired ledger start if they are named, or if that ledger runs.
func Up(ctx context.Context, directory netdir.Directory, options Options) (UpResult, error) {
	options.includesRetired = true
	l, err := newLauncher(directory, options)
	if err != nil {
		return UpResult{}, err
	}
	if len(l.Names) == 0 {
		if l.processes = l.probe.omitStoppedLedgers(ctx, l.current, l.processes); len(l.processes) == 0 {
			return UpResult{}, ir.Errorf(ir.CodeInvalidArgument,
				"the selection has only replicas of retired ledgers that are stopped; `hopgate up LEDGER` starts them")
		}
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
		err = l.checkAwaitRestore(stopped)
	}
	if err == nil {
		err = l.waitForPorts(ctx, stopped)
	}
	if err != nil {
		return UpResult{}, err
	}
	result := UpResult{Started: len(stopped), AlreadyRunning: len(l.processes) - len(stopped)}
	result.Waiting, err = l.startAll(ctx, stopped)
	isTimeout := ir.GetCode(err) == ir.CodeUnavailable
	if result.Waiting > 0 || isTimeout {
		l.explainWaits(ctx, &result)
	}
	if isTimeout && result.WaitingForClocks > 0 {
		err = ir.Errorf(ir.CodeUnavailable, "%s", DescribeClockWait(result.UnsynchronizedLedgers))
	}
	return result, errors.Join(ctx.Err(), err, l.checkSkippedReplacements(ctx))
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
		if startErr := err; err != nil && len(l.Names) == 0 && mapRetiredReplicas(l.current)[process.Name] != nil {
			checkRunning, err = func() error { return startErr }, nil // It counts only if its ledger can serve.
		}
		runningChecks.Store(process.Name, checkRunning)
		return err
	}); err != nil {
		return 0, err
	}
	isPartial := !isWholeNetwork(l.current, l.processes)
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	if !isPartial {
		go func() { abort(l.watchLedgers(ctx)) }()
	}
	quorumCtx, cancel := context.WithTimeout(ctx, partialTimeout)
	defer cancel()
	var doneCount, waitingCount atomic.Int32
	ledgers, optional := netdir.MapReplicasToLedgers(l.current), l.inspectOptionalReplicas(ctx)
	err := forEach(l.processes, func(process registry.Process) error {
		defer func() { l.OnProgress(int(doneCount.Add(1)), len(l.processes)) }()
		stored, _ := runningChecks.Load(process.Name)
		// Of a retired ledger, only a replica that has just started and can catch up is worth a wait.
		if replica, isOptional := optional[process.Name]; isOptional && (!replica.canLedgerServe || !slices.Contains(stopped, process)) {
			if err := stored.(func() error)(); err != nil {
				l.OnRetiredFailure(process.Name, err)
			}
			return nil
		}
		checkRunning := func() error { return cmp.Or(stored.(func() error)(), l.checkCertificate(process.Name)) }
		ledger := ledgers[process.Name]
		if ledger == nil {
			if err := checkRunning(); err != nil || !isPartial {
				return err
			}
			// The first ledger is the default sequencer, so it has a revocation before the others.
			return l.checkCertificateWithPeers(ctx, process.Name, &l.current.Records().Ledgers[0])
		}
		checkFirstStart := l.newFirstStartCheck(ctx, process.Name, ledger)
		waitUntilReady := func() error {
			if err := checkFirstStart(); err != nil {
				return err
			}
			checkProgress := func() error { return cmp.Or(checkRunning(), checkFirstStart()) }
			isPartial := isPartial || ledger.Phase == registry.PhaseRetired // The others of its group need not run.
			if isPartial && l.hasRunningMajority(ctx, ledger) {
				err := l.waitUntilHealthy(quorumCtx, process.Name, checkProgress)
				if ir.GetCode(err) != ir.CodeUnavailable {
					return err
				}
			}
			if !isPartial || !l.isWaitingForPeers(ctx, process.Name, ledger) {
				return l.waitUntilHealthy(ctx, process.Name, checkProgress)
			}
			return errReplicaWaits
		}
		if err := waitUntilReady(); !errors.Is(err, errReplicaWaits) {
			return err
		}
		waitingCount.Add(1)
		return cmp.Or(checkRunning(), l.checkCertificateWithPeers(ctx, process.Name, ledger))
	})
	if cause := context.Cause(ctx); ir.GetCode(cause) == ir.CodeRolledBack || errors.Is(cause, errDiverged) {
		return 0, cause
	}
	if ir.GetCode(err) == ir.CodeUnauthorized {
		// The other processes may have fetched a revision since, which tells a replacement from a revocation.
		err = cmp.Or(forEach(l.processes, func(p registry.Process) error { return l.checkNotMoved(p.Name) }), err)
	}
	return int(waitingCount.Load()), err
}

// errReplicaWaits ends the wait for a replica that needs another command to become ready.
var errReplicaWaits = errors.New("the replica waits for its peers or its first start")

// newFirstStartCheck returns a check that fails with errReplicaWaits if the replica called name is in a bundle and
// empty, and no running peer can bring it up to date. A replica that does not answer, or has not opened its log yet,
// may still be empty, so the check reads the statuses on each call until one of them has a term.
func (l *launcher) newFirstStartCheck(ctx context.Context, name string, ledger *registry.Ledger) func() error {
	isRuledOut := l.directory.IsOperator()
	return func() error {
		if isRuledOut {
			return nil
		}
		status, _ := l.selectProber().getStatus(ctx, l.current.GetProcess(name)) // After an error it is zero.
		if !isEmpty(status) {
			isRuledOut = status.Term > 0
			return nil
		}
		statuses := ListReplicaStatuses(ctx, l.selectProber().credentials, l.current, ledger.ID)
		if awaitsFirstStart(statuses) {
			return errReplicaWaits
		}
		isRuledOut = slices.ContainsFunc(statuses, func(status netdir.ReplicaStatus) bool { return status.Term > 0 })
		return nil
	}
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

// mapReplicaStatuses maps the name of each ledger with a selected replica to the statuses of its replicas.
func (l *launcher) mapReplicaStatuses(ctx context.Context) map[string][]netdir.ReplicaStatus {
	current, statuses := l.refreshRegistry(), map[string][]netdir.ReplicaStatus{}
	var mutex sync.Mutex
	var group sync.WaitGroup
	for _, ledger := range current.Records().Ledgers {
		if slices.ContainsFunc(l.processes, func(process registry.Process) bool {
			return slices.Contains(current.GetValidators(ledger.ID).Members, process.Name)
		}) {
			group.Go(func() {
				listed := ListReplicaStatuses(ctx, l.selectProber().credentials, current, ledger.ID)
				mutex.Lock()
				defer mutex.Unlock()
				statuses[ledger.Name] = listed
			})
		}
	}
	group.Wait()
	return statuses
}

// explainWaits sets the fields of result that say what its waiting replicas wait for.
func (l *launcher) explainWaits(ctx context.Context, result *UpResult) {
	statuses, ledgers := l.mapReplicaStatuses(ctx), netdir.MapReplicasToLedgers(l.current)
	result.CopiedLedgers, result.DivergedLedgers = listLedgers(statuses, awaitsRestore), listLedgers(statuses, isDiverged)
	result.UnsynchronizedLedgers, result.EmptyLedgers = listLedgers(statuses, awaitsClockSync), listLedgers(statuses, awaitsFirstStart)
	var witnesses []string
	for _, process := range l.processes {
		ledger := ledgers[process.Name]
		if ledger == nil {
			continue
		}
		replicas := statuses[ledger.Name]
		index := slices.IndexFunc(replicas, func(s netdir.ReplicaStatus) bool { return s.AwaitedWitness != "" })
		switch {
		case awaitsFirstStart(replicas):
			result.WaitingForFirstStart++
		case awaitsRestore(replicas):
			result.WaitingForRestore++
		case isDiverged(replicas):
			result.Diverged++
		case awaitsClockSync(replicas):
			result.WaitingForClocks++
		case index >= 0:
			witnesses = append(witnesses, replicas[index].AwaitedWitness)
		}
	}
	slices.Sort(witnesses)
	result.WaitingForWitness, result.Witnesses = len(witnesses), strings.Join(slices.Compact(witnesses), ", ")
}

// checkAwaitRestore fails if AwaitRestore would miss a selected replica, because it is not among stopped.
func (l *launcher) checkAwaitRestore(stopped []registry.Process) error {
	ledgers := netdir.MapReplicasToLedgers(l.current)
	for _, process := range l.processes {
		if l.AwaitRestore && ledgers[process.Name] != nil && !slices.Contains(stopped, process) {
			return ir.Errorf(ir.CodeInvalidArgument, "--await-restore marks the disks of the replicas that start, and "+
				"%s is running; stop it, or name only the replicas that start from snapshots", process.Name)
		}
	}
	return nil
}

// checkLockHeld fails unless the process called name runs.
func (l *launcher) checkLockHeld(name string) error {
	state, err := l.directory.GetProcessState(name)
	if err == nil && state.PID == 0 {
		return fmt.Errorf("%s stopped; see %s", name, l.directory.GetLogPath(name))
	}
	return err
}

// hasRunningMajority reports whether enough of ledger's replicas answer to elect a leader.
func (l *launcher) hasRunningMajority(ctx context.Context, ledger *registry.Ledger) bool {
	statuses := ListReplicaStatuses(ctx, l.selectProber().credentials, l.current, ledger.ID)
	memberCount := len(l.current.GetValidators(ledger.ID).Members)
	if !hasElected(statuses) {
		return len(statuses) >= getFirstQuorum(memberCount)
	}
	return len(statuses) > memberCount/2
}

package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/fallowmere/hopgate/internal/forge"
	"github.com/fallowmere/hopgate/internal/timeutil"
	"github.com/fallowmere/hopgate/ir"
)

const (
	maxStepCount   = 100_000
	maxClockOffset = time.Hour
	// attacksPerStep is the number of attacks in one forge step.
	attacksPerStep = 3
)

// StepResult describes a finished step of a random schedule.
type StepResult struct {
	Action Action `json:"action"`
	// Detail names the step's targets.
	Detail string    `json:"detail"`
	Start  time.Time `json:"start"`
	End    time.Time `json:"end"`
	// Error says why the step did not complete.
	Error string `json:"error,omitempty"`
}

// scheduleRun is a random schedule in progress.
type scheduleRun struct {
	*Injector
	options ScheduleOptions
	// processLocks keep two faults off one process. ledgerLocks are held from a fault that needs a
	// minority until its ledger has recovered. evidenceLock serializes the steps that read the refusal log
	// or use forge.
	processLocks, ledgerLocks map[string]*sync.Mutex
	evidenceLock              sync.Mutex
}

// RunSchedule injects a seeded schedule of overlapping faults, and calls report, one call at a time,
// after each. A ledger has at most one replica with damaged data or a wrong clock, until it has
// recovered. Every fault is undone before the return, also if ctx ends. The error joins those of the
// steps, and names each process that exited by itself.
func (i *Injector) RunSchedule(ctx context.Context, options ScheduleOptions, report func(StepResult)) error {
	if options.Interval <= 0 || options.Duration/options.Interval > maxStepCount || len(i.registry.Records().Links) == 0 {
		return ir.Errorf(ir.CodeInvalidArgument, "a schedule needs a network with a link, and an interval that gives at most %d steps", maxStepCount)
	}
	run := &scheduleRun{Injector: i, options: options, processLocks: map[string]*sync.Mutex{}, ledgerLocks: map[string]*sync.Mutex{}}
	for _, name := range i.listProcesses() {
		run.processLocks[name] = new(sync.Mutex)
	}
	for _, ledger := range i.registry.Records().Ledgers {
		run.ledgerLocks[ledger.Name] = new(sync.Mutex)
	}
	if err := i.checkRunning(i.listProcesses()); err != nil {
		return fmt.Errorf("%w; `hopgate up` starts it", err)
	}
	// A step that is still waiting for a lock at the end of the schedule does not start.
	starting, cancel := context.WithTimeout(ctx, options.Duration)
	defer cancel()
	var steps sync.WaitGroup
	var reportLock sync.Mutex
	var errs []error
	start := time.Now()
	for _, planned := range planSchedule(i.registry, options) {
		if !timeutil.Sleep(ctx, time.Until(start.Add(planned.at))) {
			break
		}
		steps.Go(func() {
			result := StepResult{Action: planned.action}
			err := run.runStep(ctx, starting, planned, &result)
			reportLock.Lock()
			defer reportLock.Unlock()
			if err != nil && !errors.Is(err, context.Canceled) {
				result.Error, errs = err.Error(), append(errs, fmt.Errorf("%s %s: %w", result.Action, result.Detail, err))
			}
			result.End = time.Now()
			if !result.Start.IsZero() {
				report(result)
			}
		})
	}
	steps.Wait()
	ctx = context.WithoutCancel(ctx)
	errs = append(errs, i.checkRunning(i.listProcesses()), i.startProcesses(ctx))
	for _, ledger := range i.registry.Records().Ledgers {
		errs = append(errs, i.WaitForRecovery(ctx, ledger.Name))
	}
	return errors.Join(errs...)
}

// checkRunning fails for each of processes that does not run.
func (i *Injector) checkRunning(processes []string) (err error) {
	for _, name := range processes {
		if state, stateErr := i.directory.GetProcessState(name); stateErr != nil || state.PID == 0 {
			err = errors.Join(err, stateErr, fmt.Errorf("%s is not running (see %s)", name, i.directory.GetStderrPath(name)))
		}
	}
	return err
}

func (r *scheduleRun) runStep(ctx, starting context.Context, planned step, result *StepResult) error {
	switch {
	case planned.action.needsMinority():
		r.ledgerLocks[planned.ledger].Lock()
		defer r.ledgerLocks[planned.ledger].Unlock()
		if err := r.WaitForRecovery(ctx, planned.ledger); err != nil {
			return err
		}
	case planned.action == ActionStorm || planned.action == ActionForge || planned.action == ActionFalseClaim:
		r.evidenceLock.Lock()
		defer r.evidenceLock.Unlock()
	}
	processes, err := r.ResolveTarget(ctx, planned.target)
	if errors.Is(err, errLedgerDown) {
		return nil // another step has killed the ledger
	}
	for _, name := range processes {
		r.processLocks[name].Lock()
		defer r.processLocks[name].Unlock()
	}
	if err != nil || starting.Err() != nil {
		return err
	}
	result.Start, result.Detail = time.Now(), fmt.Sprint(processes)
	crashErr := r.checkRunning(processes)
	fault, err := r.injectStep(ctx, planned, processes, result)
	if fault != nil {
		result.Detail = fault.Name[len(planned.action)+1:]
		timeutil.Sleep(ctx, planned.duration)
		err = fault.Undo(ctx)
	}
	return errors.Join(crashErr, err)
}

// injectStep returns the step's fault, or nil if the step is complete.
func (r *scheduleRun) injectStep(ctx context.Context, planned step, processes []string, result *StepResult) (_ *Fault, err error) {
	random := rand.New(rand.NewPCG(planned.seed, 0))
	switch planned.action {
	case ActionKill:
		return r.Kill(ctx, processes)
	case ActionPause:
		return r.Pause(ctx, processes)
	case ActionPartition:
		return r.Partition(ctx, processes, nil, drawElement(random, []Direction{DirectionBoth, DirectionOutbound, DirectionInbound}))
	case ActionClock:
		// Cubing makes small offsets as common as large ones.
		factor := 2*random.Float64() - 1
		return r.ShiftClocks(ctx, processes, time.Duration(factor*factor*factor*float64(maxClockOffset)).Round(time.Millisecond))
	case ActionWipe:
		return r.Wipe(ctx, processes)
	case ActionRollback:
		if err := r.Snapshot(ctx, processes); err != nil {
			return nil, err
		}
		timeutil.Sleep(ctx, planned.duration)
		return r.Rollback(ctx, processes)
	case ActionCorrupt:
		return r.Corrupt(ctx, processes, planned.seed)
	case ActionHalt:
		return r.HaltLink(ctx, planned.ledger, planned.profile.To.Name, random.IntN(2) == 0)
	case ActionStorm:
		result.Detail = planned.ledger
		err = r.runWithCurrentKeys(func() error {
			_, err := r.Storm(ctx, StormOptions{
				Ledgers:  []string{planned.ledger},
				Rate:     r.options.StormRate,
				Duration: planned.duration,
				Seed:     planned.seed,
			})
			return err
		})
	case ActionForge:
		err = r.runWithCurrentKeys(func() error { return r.forgeAtRandom(ctx, random, result) })
	case ActionFalseClaim:
		result.Detail = "skipped: no optimistic link"
		if len(r.listOptimisticProfiles()) > 0 {
			profile := drawElement(random, r.listOptimisticProfiles())
			result.Detail = r.registry.FormatLink(profile.ID)
			err = r.runWithCurrentKeys(func() error {
				_, err := r.FalseClaim(ctx, profile.From.Name, profile.To.Name)
				return err
			})
		}
	}
	return nil, err
}

// runWithCurrentKeys runs attack with the directory's newest key sets. It repeats an attack that fails without
// ErrViolation if those changed just before or during it, because a ledger may then have refused it for its epoch.
func (r *scheduleRun) runWithCurrentKeys(attack func() error) error {
	hadNewKeys, err := r.reloadKeys()
	if err != nil {
		return err
	}
	for {
		attackErr := attack()
		if attackErr == nil || errors.Is(attackErr, ErrViolation) {
			return attackErr
		}
		hasNewKeys, err := r.reloadKeys()
		if err != nil || !hadNewKeys && !hasNewKeys {
			return errors.Join(attackErr, err)
		}
		hadNewKeys = hasNewKeys
	}
}

// reloadKeys gives forge the directory's newest registry, and reports whether its key sets differ. It needs evidenceLock.
func (r *scheduleRun) reloadKeys() (hasNewKeys bool, err error) {
	previous := r.forge.Registry
	current, err := r.directory.ApplyRevisions(previous)
	if err != nil {
		return false, err
	}
	r.forge = newForge(r.directory, current)
	return !reflect.DeepEqual(previous.Records().KeySets, current.Records().KeySets), nil
}

func (r *scheduleRun) forgeAtRandom(ctx context.Context, random *rand.Rand, result *StepResult) error {
	paths := r.listAttackPaths(false)
	result.Detail = "skipped: no path without a challenge window"
	if len(paths) == 0 {
		return nil
	}
	attacks := slices.DeleteFunc(forge.ListAttacks(), func(attack forge.Attack) bool { return attack.Name == windowAttack })
	random.Shuffle(len(attacks), func(a, b int) { attacks[a], attacks[b] = attacks[b], attacks[a] })
	var names []string
	for _, attack := range attacks[:attacksPerStep] {
		names = append(names, attack.Name)
	}
	path := drawElement(random, paths)
	result.Detail = fmt.Sprint(names, " on ", path)
	_, err := r.Forge(ctx, attacks[:attacksPerStep], path)
	return err
}

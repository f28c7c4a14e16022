package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"

	"github.com/fallowmere/hopgate/internal/bench"
	"github.com/fallowmere/hopgate/internal/deploy"
	"github.com/fallowmere/hopgate/internal/netdir"
)

var errLedgerDown = errors.New("no replica answers; `hopgate up` starts them")

// Target selects processes: the union of what its fields name.
type Target struct {
	// Names are processes. A ledger's name stands for its replicas.
	Names []string
	// Ledgers contribute all of their replicas, and LeadersOf their current leaders.
	Ledgers, LeadersOf []string
	// IsAll selects every process.
	IsAll bool
}

func (i *Injector) listProcesses() (names []string) {
	for _, process := range i.registry.Records().Processes {
		names = append(names, process.Name)
	}
	return names
}

// ResolveTarget returns the sorted names of target's processes.
func (i *Injector) ResolveTarget(ctx context.Context, target Target) (names []string, err error) {
	if target.IsAll {
		names = i.listProcesses()
	}
	if _, err := i.registry.ResolveLedgers(target.Ledgers); err != nil {
		return nil, err
	}
	for _, name := range slices.Concat(target.Names, target.Ledgers) {
		if ledger := i.registry.GetLedgerByName(name); ledger != nil {
			names = append(names, i.listReplicas(ledger.ID)...)
			continue
		}
		if _, err := netdir.ResolveProcess(i.registry, name); err != nil {
			return nil, err
		}
		names = append(names, name)
	}
	for _, ledger := range target.LeadersOf {
		leader, err := i.findLeader(ctx, ledger)
		if err != nil {
			return nil, err
		}
		names = append(names, leader)
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}

// findLeader waits out an election, and fails at once if no replica of ledger answers.
func (i *Injector) findLeader(ctx context.Context, ledger string) (leader string, err error) {
	err = waitUntil(ctx, ledger+" has a leader", func() (bool, error) {
		statuses, err := i.client.ListReplicas(ctx, ledger)
		hasAnswer := false
		for _, status := range statuses {
			hasAnswer = hasAnswer || status.Err == nil
			if status.IsLeader {
				leader = status.Name
			}
		}
		if err == nil && !hasAnswer {
			err = fmt.Errorf("%s: %w", ledger, errLedgerDown)
		}
		return leader != "", err
	})
	return leader, err
}

// sendSignal signals those of processes that run. A process is found by its lock in the directory,
// so the signal never reaches an unrelated process.
func (i *Injector) sendSignal(signal syscall.Signal, processes ...string) error {
	for _, name := range processes {
		state, err := i.directory.GetProcessState(name)
		if err == nil && state.PID != 0 {
			err = syscall.Kill(state.PID, signal)
		}
		if err != nil && !errors.Is(err, syscall.ESRCH) {
			return fmt.Errorf("signal %s: %w", name, err)
		}
	}
	return nil
}

// killProcesses waits for the exits even if ctx has ended, so that a fault is never left half injected.
func (i *Injector) killProcesses(ctx context.Context, processes ...string) error {
	if err := i.sendSignal(syscall.SIGKILL, processes...); err != nil {
		return err
	}
	for _, name := range processes {
		if err := waitUntil(context.WithoutCancel(ctx), name+" has exited", func() (bool, error) {
			state, err := i.directory.GetProcessState(name)
			return state.PID == 0, err
		}); err != nil {
			return err
		}
	}
	return nil
}

// startProcesses starts those of processes that do not run, or all if processes is empty.
func (i *Injector) startProcesses(ctx context.Context, processes ...string) error {
	_, err := deploy.Up(ctx, i.directory, deploy.Options{Selection: deploy.Selection{Names: processes}, Executable: i.executable})
	return err
}

// Kill sends SIGKILL to processes and waits until they have exited. Undo starts them.
func (i *Injector) Kill(ctx context.Context, processes []string) (*Fault, error) {
	return i.startFault(ctx, i.describeFault("kill", processes),
		func(ctx context.Context) error { return i.killProcesses(ctx, processes...) },
		func(ctx context.Context) error { return i.startProcesses(ctx, processes...) })
}

// Pause sends SIGSTOP to processes. Undo sends SIGCONT.
func (i *Injector) Pause(ctx context.Context, processes []string) (*Fault, error) {
	return i.startFault(ctx, i.describeFault("pause", processes),
		func(context.Context) error { return i.sendSignal(syscall.SIGSTOP, processes...) },
		func(context.Context) error { return i.sendSignal(syscall.SIGCONT, processes...) })
}

// Resume sends SIGCONT to processes, and records the end of the pauses that this ends entirely.
func (i *Injector) Resume(processes []string) error {
	return errors.Join(i.sendSignal(syscall.SIGCONT, processes...), bench.EndFaults(i.directory, func(fault bench.Fault) bool {
		paused, isPause := strings.CutPrefix(fault.Name, "pause ")
		return isPause && !slices.ContainsFunc(strings.Split(paused, ","), func(name string) bool {
			return !slices.Contains(processes, name)
		})
	}))
}

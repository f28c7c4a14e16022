package deploy

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/timeutil"
)

// stopTimeout is how long a process may take to exit after each of SIGTERM and SIGKILL.
const stopTimeout = 15 * time.Second

// Down stops the selected processes that run from directory and returns their number. It keeps the
// data. Stopping all processes also ends the injected faults.
func Down(ctx context.Context, directory netdir.Directory, selection Selection) (int, error) {
	names, err := listNamesToStop(directory, selection)
	if err != nil {
		return 0, err
	}
	var stoppedCount atomic.Int32
	var group errgroup.Group
	for _, name := range names {
		group.Go(func() error {
			wasRunning, err := stopAcrossRestart(ctx, directory, name)
			if wasRunning {
				stoppedCount.Add(1)
			}
			if err == nil && len(selection.Names) == 0 {
				err = removeFiles(directory.ListFaultPaths(name)...)
			}
			return err
		})
	}
	err = group.Wait()
	return int(stoppedCount.Load()), err
}

// listNamesToStop finds all processes by their locks, so that a damaged manifest cannot keep them running.
func listNamesToStop(directory netdir.Directory, selection Selection) (names []string, err error) {
	if len(selection.Names) == 0 && selection.Host == "" {
		lockPath := directory.GetLockPath("")
		entries, err := os.ReadDir(filepath.Dir(lockPath))
		for _, entry := range entries {
			if name, isLock := strings.CutSuffix(entry.Name(), filepath.Base(lockPath)); isLock {
				names = append(names, name)
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			_, err = directory.LoadManifest()
		}
		return names, err
	}
	current, err := directory.LoadRegistry()
	if err != nil {
		return nil, err
	}
	selection.includesRetired = true
	processes, err := selection.resolve(directory, current)
	for _, process := range processes {
		names = append(names, process.Name)
	}
	return names, err
}

func removeFiles(paths ...string) error {
	for _, path := range paths {
		if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// stopAcrossRestart repeats stopProcess until no rolling restart can start the process called name again.
func stopAcrossRestart(ctx context.Context, directory netdir.Directory, name string) (wasRunning bool, err error) {
	for deadline := time.Now().Add(stopTimeout); ; {
		wasPending := directory.IsRestartPending(name)
		state, err := stopProcess(ctx, directory, name)
		if state.PID != 0 {
			wasRunning, deadline = true, time.Now().Add(stopTimeout)
		}
		if err != nil || state.Supervised || !wasPending && !directory.IsRestartPending(name) {
			return wasRunning, err
		}
		if time.Now().After(deadline) {
			return wasRunning, fmt.Errorf("a rolling restart may start %s again; end it, and repeat this command", name)
		}
		if !timeutil.Sleep(ctx, pollInterval) {
			return wasRunning, ctx.Err()
		}
	}
}

// stopProcess ends the holder of name's lock, if there is one, and returns its state before.
func stopProcess(ctx context.Context, directory netdir.Directory, name string) (netdir.ProcessState, error) {
	initial, err := directory.GetProcessState(name)
	if err != nil || initial.PID == 0 {
		return initial, err
	}
	for _, signals := range [][]syscall.Signal{{syscall.SIGTERM, syscall.SIGCONT}, {syscall.SIGKILL}} {
		for _, signal := range signals {
			if err := syscall.Kill(initial.PID, signal); err != nil && !errors.Is(err, syscall.ESRCH) {
				return initial, fmt.Errorf("signal %s (pid %d): %w", name, initial.PID, err)
			}
		}
		for start := time.Now(); time.Since(start) < stopTimeout; {
			if !timeutil.Sleep(ctx, pollInterval) {
				return initial, ctx.Err()
			}
			if state, err := directory.GetProcessState(name); err != nil || state.PID != initial.PID {
				return initial, err
			}
		}
	}
	return initial, fmt.Errorf("%s (pid %d) is still running %s after SIGKILL", name, initial.PID, stopTimeout)
}

// PrepareDown drains the selected processes of selection.Host, and fails if their groups cannot spare them. It does
// nothing unless one of them runs from directory, or if they are the whole network.
func PrepareDown(ctx context.Context, directory netdir.Directory, selection Selection, logf func(string, ...any)) error {
	names, err := listNamesToStop(directory, selection)
	if err != nil || !slices.ContainsFunc(names, func(name string) bool {
		state, _ := directory.GetProcessState(name) // Down reports an error.
		return state.PID != 0
	}) {
		return err
	}
	drainer, err := NewDrainer(ctx, directory, selection)
	if err != nil || drainer.IsWholeNetwork() {
		return err
	}
	err = drainer.Drain(ctx, func(leaderCount int) { logf("Waiting for the handover of %d leaders.", leaderCount) })
	if errors.Is(err, ErrDrainUnsupported) || errors.Is(err, ErrStillLeading) {
		return nil // A leader also hands over when it stops.
	}
	return err
}

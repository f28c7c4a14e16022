package deploy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/timeutil"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

const (
	defaultTimeout = 2 * time.Minute
	// maxStderrSize is the size above which a start discards a process's earlier standard error.
	maxStderrSize = 1 << 20
	// maxCauseSize bounds the part of it that an error quotes.
	maxCauseSize = 2000
	// portReleaseTimeout bounds the wait for the ports of a process that has lost its lock.
	portReleaseTimeout = 5 * time.Second
)

// Options configure Up and Restart.
type Options struct {
	Selection
	// Executable is the hopgate binary; the default is the running one.
	Executable string
	// Timeout bounds each wait for readiness; the default is 2 minutes.
	Timeout time.Duration
	// ForceRecovery is ledger.Config.ForceRecovery for the replicas that start.
	ForceRecovery bool
	// LostReplicas is their ledger.Config.LostReplicas.
	LostReplicas []string
	// AwaitRestore marks the disks of the selected replicas as copies. None of them may run.
	AwaitRestore bool
	// OnProgress, unless nil, is called from any goroutine when another process is done.
	OnProgress func(doneCount, totalCount int)
	// OnWait, unless nil, is called from any goroutine with the reason for a wait of Up that may end by itself.
	OnWait func(reason string)
	// OnRetiredFailure, unless nil, is called from any goroutine with the error of a retired ledger's replica that was not
	// started or restarted, if that does not fail the command.
	OnRetiredFailure func(name string, err error)
}

// launcher starts the selected processes of one directory.
type launcher struct {
	Options
	directory netdir.Directory
	current   *registry.Registry
	processes []registry.Process
	probe     *prober

	newestMutex sync.Mutex
	newest      *registry.Registry
}

func newLauncher(directory netdir.Directory, options Options) (*launcher, error) {
	absolute, err := filepath.Abs(string(directory))
	if err != nil {
		return nil, err
	}
	l := &launcher{Options: options, directory: netdir.Directory(absolute)}
	l.Timeout = cmp.Or(l.Timeout, defaultTimeout)
	if l.OnProgress == nil {
		l.OnProgress = func(int, int) {}
	}
	if l.OnRetiredFailure == nil {
		l.OnRetiredFailure = func(string, error) {}
	}
	if l.Executable == "" {
		if l.Executable, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	if l.current, err = directory.LoadRegistry(); err != nil {
		return nil, err
	}
	if l.processes, err = l.resolve(directory, l.current); err != nil {
		return nil, err
	}
	for _, lost := range l.LostReplicas {
		if netdir.MapReplicasToLedgers(l.current)[lost] == nil || !l.ForceRecovery {
			return nil, ir.Errorf(ir.CodeInvalidArgument,
				"--lost-replicas has %q, expected the names of replicas, together with --force-recovery", lost)
		}
	}
	if l.ForceRecovery {
		l.LostReplicas = slices.Concat(l.LostReplicas, l.listDisklessReplicas())
	}
	if l.probe, err = newProber(directory, l.current); err != nil {
		return nil, err
	}
	return l, os.MkdirAll(directory.GetLogDirectory(), 0o700)
}

// listDisklessReplicas returns the unselected replicas of restored ledgers that run from the directory, and whose data
// is gone. They would answer as empty disks, so a forced recovery need not wait for them.
func (l *launcher) listDisklessReplicas() (names []string) {
	residency, err := l.directory.LoadResidency(l.current)
	if err != nil {
		return nil
	}
	for _, record := range l.current.Records().Ledgers {
		for _, name := range l.current.GetValidators(record.ID).Members {
			isSelected := slices.ContainsFunc(l.processes, func(process registry.Process) bool { return process.Name == name })
			_, err := os.Stat(l.directory.GetDataDirectory(name))
			if record.Incarnation > 0 && !isSelected && errors.Is(err, os.ErrNotExist) && l.directory.HasProcessRun(name) &&
				residency.CheckProcess(l.current.GetProcess(name)) == nil {
				names = append(names, name)
			}
		}
	}
	return names
}

// CheckPorts fails if a port of processes cannot be opened on this machine.
func CheckPorts(processes []registry.Process) error {
	for _, process := range processes {
		for _, address := range []string{process.Address, process.APIAddress} {
			if address == "" {
				continue
			}
			listener, err := net.Listen("tcp", netdir.GetListenAddress(address))
			if errors.Is(err, syscall.EADDRINUSE) {
				return ir.Errorf(ir.CodeUnavailable, "address %s of %s is already in use; stop the program that uses it, or create the network with another --base-port",
					address, process.Name)
			}
			if err != nil {
				return fmt.Errorf("open the port of %s: %w", process.Name, err)
			}
			listener.Close()
		}
	}
	return nil
}

// waitForPorts repeats CheckPorts for up to portReleaseTimeout while a port is in use. The kernel releases the lock
// of a killed process before it closes its sockets.
func (l *launcher) waitForPorts(ctx context.Context, processes []registry.Process) error {
	ctx, cancel := context.WithTimeout(ctx, min(portReleaseTimeout, l.Timeout))
	defer cancel()
	for {
		if err := CheckPorts(processes); ir.GetCode(err) != ir.CodeUnavailable || !timeutil.Sleep(ctx, pollInterval) {
			return err
		}
	}
}

// startProcess starts name in its own process group and returns once it listens. The returned function
// fails, with the cause, once the process has exited.
func (l *launcher) startProcess(ctx context.Context, name string) (checkRunning func() error, err error) {
	path := l.directory.GetStderrPath(name)
	flags := os.O_WRONLY | os.O_CREATE | os.O_APPEND | os.O_TRUNC
	offset := int64(0)
	if info, err := os.Stat(path); err == nil && info.Size() <= maxStderrSize {
		flags, offset = flags&^os.O_TRUNC, info.Size()
	}
	stderr, err := os.OpenFile(path, flags, 0o600)
	if err != nil {
		return nil, err
	}
	defer stderr.Close()
	child := exec.Command(l.Executable, "run", name, "--dir", string(l.directory))
	if l.ForceRecovery {
		child.Args = append(child.Args, "--force-recovery")
	}
	if l.AwaitRestore {
		child.Args = append(child.Args, "--await-restore")
	}
	for _, lost := range l.LostReplicas {
		child.Args = append(child.Args, "--lost-replicas", lost)
	}
	child.Stdout = stderr
	child.Stderr = stderr
	child.SysProcAttr = &syscall.SysProcAttr{Setsid: true} // A terminal's signals then do not reach the child.
	if err := startChild(child); err != nil {
		return nil, fmt.Errorf("start %s: %w", name, err)
	}
	exited, markExited := context.WithCancel(context.Background())
	go func() {
		_ = child.Wait() // checkRunning reports child.ProcessState.
		markExited()
	}()
	checkRunning = func() error {
		if exited.Err() == nil {
			return nil
		}
		// A concurrent Up may have started the process first.
		if state, err := l.directory.GetProcessState(name); err != nil || state.PID != 0 {
			return err
		}
		output, _ := os.ReadFile(path)
		cause := ir.TruncateText(string(output[min(offset, int64(len(output))):]), maxCauseSize)
		if l.directory.IsDiskFull(name) {
			cause = "its disk is full. " + cause // The process may have been unable to write its error.
		}
		return fmt.Errorf("%s stopped (%v; see %s): %s", name, child.ProcessState, l.directory.GetLogPath(name), strings.TrimSpace(cause))
	}
	return checkRunning, l.waitUntilListening(ctx, name, checkRunning)
}

func (l *launcher) waitUntilListening(ctx context.Context, name string, checkRunning func() error) error {
	for {
		if state, err := l.directory.GetProcessState(name); err != nil || state.Listening {
			return err
		}
		if err := checkRunning(); err != nil {
			return err
		}
		if !timeutil.Sleep(ctx, pollInterval/2) {
			return ir.Errorf(ir.CodeUnavailable, "%s is not listening (%v); see %s", name, ctx.Err(), l.directory.GetLogPath(name))
		}
	}
}

// waitUntilHealthy returns the last error of checkHealth if ctx ends first. It also ends with the first error
// of checkRunning. It follows the revisions that the processes save meanwhile, which may move the replica.
func (l *launcher) waitUntilHealthy(ctx context.Context, name string, checkRunning func() error) error {
	lastErr := ctx.Err()
	for delay := pollInterval; ; delay = min(2*delay, 8*pollInterval) {
		err := l.selectProber().checkHealth(ctx, l.refreshRegistry().GetProcess(name))
		if err == nil {
			return l.checkNotMoved(name)
		}
		if err := checkRunning(); err != nil {
			return err
		}
		if lastErr == nil || ctx.Err() == nil {
			lastErr = err
		}
		if !timeutil.Sleep(ctx, delay) {
			return ir.Errorf(ir.CodeUnavailable, "%s is not ready: %v", name, lastErr)
		}
	}
}

// checkNotMoved fails if a revision that arrived after the launcher's start has moved the replica called name to
// another directory. The replica that answers is then not the one that was started.
func (l *launcher) checkNotMoved(name string) error {
	current := l.refreshRegistry()
	if current.GetGeneration(name) == l.current.GetGeneration(name) {
		return nil
	}
	residency, err := l.directory.LoadResidency(current)
	if err != nil {
		return err
	}
	return residency.CheckProcess(current.GetProcess(name))
}

// refreshRegistry returns the registry after the revisions that the directory has now.
func (l *launcher) refreshRegistry() *registry.Registry {
	l.newestMutex.Lock()
	defer l.newestMutex.Unlock()
	if next, err := l.directory.ApplyRevisions(cmp.Or(l.newest, l.current)); err == nil {
		l.newest = next
	}
	return cmp.Or(l.newest, l.current)
}

// selectProber returns l.probe, or another prober if the revisions that the directory has now revoke its certificate.
func (l *launcher) selectProber() *prober {
	if current := l.refreshRegistry(); isRevoked(current, l.probe.credentials.Identity()) {
		if other, err := newProber(l.directory, current); err == nil {
			return other
		}
	}
	return l.probe
}

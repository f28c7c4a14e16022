package netdir

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fallowmere/hopgate/internal/timeutil"
	"github.com/fallowmere/hopgate/ir"
)

const lockPollInterval = 100 * time.Millisecond

// The messages of the last log line of a process that was not killed.
const (
	LogProcessStopped = "process stopped"
	LogProcessFailed  = "process failed"
)

// ProcessState describes a process on this machine. The zero value is one that is not running.
type ProcessState struct {
	// PID is the holder of the process's lock, as the kernel reports it. It is never stale: a
	// process loses its lock when it exits, before it becomes a zombie.
	PID int `json:"pid"`
	// Listening is true once the process has opened its ports.
	Listening bool `json:"listening"`
	// Supervised processes are restarted by a service manager.
	Supervised bool `json:"supervised"`
}

// Lock is the exclusive right to run a process. It is a POSIX record lock, so its holder must not
// call GetProcessState for the same name: that would release it.
type Lock struct{ file *os.File }

// LockProcess takes the lock of the process called name, until Close or exit.
func (d Directory) LockProcess(name string) (*Lock, error) {
	path := d.GetLockPath(name)
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	err = unix.FcntlFlock(file.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK})
	if errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.EACCES) {
		err = ir.Errorf(ir.CodeUnavailable, "%s is already running; stop it with `hopgate down %s`", name, name)
	}
	if err == nil {
		err = file.Truncate(0)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &Lock{file}, nil
}

// MarkListening publishes that the process has opened its ports.
func (l *Lock) MarkListening(isSupervised bool) error {
	return json.NewEncoder(l.file).Encode(ProcessState{PID: os.Getpid(), Listening: true, Supervised: isSupervised})
}

// ClearListening withdraws MarkListening.
func (l *Lock) ClearListening() error {
	_, err := l.file.Seek(0, io.SeekStart)
	return errors.Join(err, l.file.Truncate(0))
}

// Close releases the lock.
func (l *Lock) Close() error { return l.file.Close() }

// GetProcessState returns the state of the process called name on this machine.
func (d Directory) GetProcessState(name string) (ProcessState, error) {
	file, err := os.Open(d.GetLockPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		return ProcessState{}, nil
	}
	if err != nil {
		return ProcessState{}, err
	}
	defer file.Close()
	holder := unix.Flock_t{Type: unix.F_RDLCK}
	if err := unix.FcntlFlock(file.Fd(), unix.F_GETLK, &holder); err != nil {
		return ProcessState{}, fmt.Errorf("query the lock of %s: %w", name, err)
	}
	if holder.Type == unix.F_UNLCK {
		return ProcessState{}, nil
	}
	if holder.Pid <= 0 {
		return ProcessState{}, fmt.Errorf("%s runs on another machine or in another PID namespace; run the command there", name)
	}
	var published ProcessState
	if json.NewDecoder(file).Decode(&published) == nil && published.PID == int(holder.Pid) {
		return published, nil
	}
	return ProcessState{PID: int(holder.Pid)}, nil
}

// AcquireFileLock takes the exclusive lock of file, until that is closed. It calls onWait once if it has to wait.
func AcquireFileLock(ctx context.Context, file *os.File, onWait func()) error {
	for notify := sync.OnceFunc(onWait); ; {
		if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); !errors.Is(err, unix.EWOULDBLOCK) {
			return err
		}
		notify()
		if !timeutil.Sleep(ctx, lockPollInterval) {
			return ctx.Err()
		}
	}
}

// LockRestarts waits until no other rolling restart runs in the directory, and excludes them until the result is
// closed.
func (d Directory) LockRestarts(ctx context.Context) (io.Closer, error) {
	if err := os.MkdirAll(d.join("run"), 0o700); err != nil {
		return nil, err
	}
	file, err := os.Open(d.join("run"))
	if err != nil {
		return nil, err
	}
	if err := AcquireFileLock(ctx, file, func() {}); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// AnnounceRestart makes IsRestartPending true for the process called name, until the result is closed or the caller
// exits. It locks the directory of the process's keys: a new file would have the caller's owner and umask.
func (d Directory) AnnounceRestart(ctx context.Context, name string) (io.Closer, error) {
	file, err := os.Open(d.GetProcessDirectory(name))
	if err != nil {
		return nil, err
	}
	if err := AcquireFileLock(ctx, file, func() {}); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// IsRestartPending reports whether a rolling restart is about to stop the process called name, or waits for it.
func (d Directory) IsRestartPending(name string) bool {
	file, err := os.Open(d.GetProcessDirectory(name))
	if err != nil {
		return false
	}
	defer file.Close()
	return errors.Is(unix.Flock(int(file.Fd()), unix.LOCK_SH|unix.LOCK_NB), unix.EWOULDBLOCK)
}

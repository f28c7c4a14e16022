package deploy

import (
	"os"
	"os/exec"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack lets the kernel end a sleep this much later. The Go runtime's monitor thread sleeps for
// 20 microseconds at a time while a process works; the slack saves a replica 5 to 12% of its CPU
// (journal/measurements/host-measures.md). It does not delay an actor's timers. The systemd units set the same value.
const timerSlack = time.Millisecond

// startChild starts child with timerSlack, which it inherits from the starting thread.
func startChild(child *exec.Cmd) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0); err != nil {
		return os.NewSyscallError("prctl PR_SET_TIMERSLACK", err)
	}
	return child.Start()
}

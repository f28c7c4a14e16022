package node

import (
	"fmt"
	"os"
	"runtime"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// monitorTimerSlack is the timer slack of the Go runtime's monitor thread on a crowded host, where
// its sleeps are otherwise 43% of all context switches (journal/scheduling.md).
const monitorTimerSlack = 10 * time.Millisecond

// setPolicy keeps the thread's niceness.
func setPolicy(threadID int, policy uint32) error {
	attributes, err := unix.SchedGetAttr(threadID, 0)
	if err == nil {
		err = unix.SchedSetAttr(threadID, &unix.SchedAttr{Policy: policy, Nice: attributes.Nice}, 0)
	}
	return os.NewSyscallError("sched_setattr", err)
}

// checkIdlePriority fails unless a thread may leave the idle priority, which needs CAP_SYS_NICE or RLIMIT_NICE.
func checkIdlePriority() error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread() // The thread ends with the goroutine, whatever its priority is then.
		err := setPolicy(0, unix.SCHED_IDLE)
		if err == nil {
			err = setPolicy(0, unix.SCHED_NORMAL)
		}
		result <- err
	}()
	return <-result
}

// runAtIdlePriority calls work on a thread that every other one preempts, until timeout has elapsed.
// checkIdlePriority must have succeeded.
func runAtIdlePriority(timeout time.Duration, work func()) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	threadID := unix.Gettid()
	restore := func() { _ = setPolicy(threadID, unix.SCHED_NORMAL) }
	defer time.AfterFunc(timeout, restore).Stop()
	defer restore()
	_ = setPolicy(threadID, unix.SCHED_IDLE)
	work()
}

// slowMonitorThread sets monitorTimerSlack on the first thread that the runtime has created. It needs CAP_SYS_NICE.
func slowMonitorThread() error {
	directory, err := os.Open("/proc/self/task")
	if err != nil {
		return err
	}
	defer directory.Close()
	threadIDs, err := directory.Readdirnames(2) // in the order of creation
	if err != nil {
		return err
	}
	return os.WriteFile(fmt.Sprintf("/proc/%s/timerslack_ns", threadIDs[1]), strconv.AppendInt(nil, monitorTimerSlack.Nanoseconds(), 10), 0)
}

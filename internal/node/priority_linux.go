package node

import (
	"errors"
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

// runAtIdlePriority calls work on a thread that every other one preempts, until deadline.
// checkIdlePriority must have succeeded.
func runAtIdlePriority(deadline time.Time, work func()) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if original, err := unix.SchedGetAttr(0, 0); err == nil {
		threadID := unix.Gettid()
		restore := func() { _ = setPolicy(threadID, original.Policy) }
		defer time.AfterFunc(time.Until(deadline), restore).Stop()
		defer restore()
		_ = setPolicy(threadID, unix.SCHED_IDLE)
		// The timer may have fired before the policy changed.
		if !time.Now().Before(deadline) {
			restore()
		}
	}
	work()
}

// slowMonitorThread sets monitorTimerSlack on the first thread that the runtime has created, and the
// main thread's timer slack on all later ones. It returns the number of threads.
// It needs CAP_SYS_NICE.
func slowMonitorThread() (threadCount int, err error) {
	directory, err := os.Open("/proc/self/task")
	if err != nil {
		return 0, err
	}
	defer directory.Close()
	threadIDs, listErr := directory.Readdirnames(0) // in the order of creation
	mainSlack, readErr := os.ReadFile(getTimerSlackPath("self"))
	if err := errors.Join(listErr, readErr); err != nil {
		return 0, err
	}
	for _, threadID := range threadIDs[2:] {
		_ = os.WriteFile(getTimerSlackPath(threadID), mainSlack, 0) // The thread may have ended.
	}
	return len(threadIDs), os.WriteFile(getTimerSlackPath(threadIDs[1]), strconv.AppendInt(nil, monitorTimerSlack.Nanoseconds(), 10), 0)
}

func getTimerSlackPath(threadID string) string { return "/proc/" + threadID + "/timerslack_ns" }

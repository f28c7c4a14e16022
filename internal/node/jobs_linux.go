package node

import (
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"
)

type jobRunner struct{ idleThreads *semaphore.Weighted }

func newJobRunner(idleThreadCount int) jobRunner {
	return jobRunner{idleThreads: semaphore.NewWeighted(int64(idleThreadCount))}
}

func setPolicy(threadID int, policy uint32) error {
	attributes, err := unix.SchedGetAttr(threadID, 0)
	if err != nil {
		return err
	}
	return unix.SchedSetAttr(threadID, &unix.SchedAttr{Policy: policy, Nice: attributes.Nice}, 0)
}

func (j jobRunner) runJob(slack time.Duration, work func()) {
	if slack <= 0 || !j.idleThreads.TryAcquire(1) {
		work()
		return
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	threadID := unix.Gettid()
	restore := sync.OnceFunc(func() { _ = setPolicy(threadID, unix.SCHED_NORMAL); j.idleThreads.Release(1) })
	defer restore()
	defer time.AfterFunc(slack, restore).Stop()
	_ = setPolicy(threadID, unix.SCHED_IDLE)
	defer setPolicy(threadID, unix.SCHED_NORMAL)
	work()
}

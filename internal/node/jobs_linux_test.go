package node

import (
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestOneJobHasIdlePriorityWithinItsSlack(t *testing.T) {
	if err := checkIdlePriority(); err != nil || getPolicy(t) != unix.SCHED_NORMAL {
		t.Skipf("the test needs CAP_SYS_NICE and the normal policy: %v", err)
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	expectPolicy := func(name string, expected uint32) {
		if policy := getPolicy(t); policy != expected {
			t.Errorf("%s: the policy is %d, expected %d", name, policy, expected)
		}
	}
	new(jobRunner).runJob(time.Hour, func() { expectPolicy("uncrowded host", unix.SCHED_NORMAL) })
	jobs := jobRunner{usesIdlePriority: true}
	jobs.runJob(0, func() { expectPolicy("no slack", unix.SCHED_NORMAL) })
	for range 2 {
		jobs.runJob(time.Hour, func() {
			expectPolicy("slack", unix.SCHED_IDLE)
			done := make(chan struct{})
			go jobs.runJob(time.Hour, func() {
				defer close(done)
				expectPolicy("concurrent job", unix.SCHED_NORMAL)
			})
			<-done
		})
		expectPolicy("after the job", unix.SCHED_NORMAL)
	}
	jobs.runJob(time.Nanosecond, func() {
		for deadline := time.Now().Add(time.Minute); getPolicy(t) != unix.SCHED_NORMAL && time.Now().Before(deadline); {
			time.Sleep(time.Millisecond)
		}
		expectPolicy("after the slack", unix.SCHED_NORMAL)
	})
}

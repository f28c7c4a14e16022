package node

import (
	"fmt"
	"os"
	"runtime"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func skipWithoutCapability(t *testing.T, err error) {
	if err != nil {
		t.Skipf("the test needs CAP_SYS_NICE: %v", err)
	}
}

func getPolicy(t *testing.T) uint32 {
	attributes, err := unix.SchedGetAttr(0, 0)
	if err != nil {
		t.Fatal(err)
	}
	return attributes.Policy
}

func TestIdlePriorityEndsWithTheOriginalPolicy(t *testing.T) {
	skipWithoutCapability(t, checkIdlePriority())
	runtime.LockOSThread() // The thread ends with the test.
	if err := setPolicy(0, unix.SCHED_BATCH); err != nil {
		t.Fatal(err)
	}
	for index, slack := range []time.Duration{time.Hour, 0} {
		during, expected := uint32(0), []uint32{unix.SCHED_IDLE, unix.SCHED_BATCH}[index]
		runAtIdlePriority(time.Now().Add(slack), func() { during = getPolicy(t) })
		if after := getPolicy(t); during != expected || after != unix.SCHED_BATCH {
			t.Errorf("slack %s: policy %d during the job and %d after it, expected %d and %d", slack, during, after, expected, unix.SCHED_BATCH)
		}
	}
}

func countThreadsWithMonitorSlack(t *testing.T) (count int) {
	threads, err := os.ReadDir("/proc/self/task")
	if err != nil {
		t.Fatal(err)
	}
	for _, thread := range threads {
		if slack, _ := os.ReadFile(getTimerSlackPath(thread.Name())); string(slack) == fmt.Sprintln(monitorTimerSlack.Nanoseconds()) {
			count++
		}
	}
	return count
}

// blockThreads makes the monitor create threads, by blocking count of them in a system call at the same time.
func blockThreads(t *testing.T, count int) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var pipe [2]int
	if err := unix.Pipe(pipe[:]); err != nil {
		t.Fatal(err)
	}
	var started, finished sync.WaitGroup
	started.Add(count)
	for range count {
		finished.Go(func() {
			started.Done()
			_, _ = unix.Read(pipe[0], make([]byte, 1))
		})
	}
	started.Wait()
	_ = unix.Close(pipe[1])
	finished.Wait()
	_ = unix.Close(pipe[0])
}

func TestOnlyTheMonitorKeepsItsTimerSlack(t *testing.T) {
	var jobs jobRunner
	skipWithoutCapability(t, jobs.updateTimerSlacks())
	blockThreads(t, int(jobs.configuredThreadCount.Load())+8)
	before := countThreadsWithMonitorSlack(t)
	jobs.runJob(0, func() {})
	if after := countThreadsWithMonitorSlack(t); before <= 1 || after != 1 {
		t.Errorf("%d threads have monitorTimerSlack before the job and %d after it, expected more than 1 and 1", before, after)
	}
}

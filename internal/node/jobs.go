package node

import (
	"runtime"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"
)

// jobRunner runs a process's offloaded work (journal/scheduling.md).
type jobRunner struct {
	// GOMAXPROCS is jobThreadCount while a job runs, and otherwise threadCount.
	threadCount, jobThreadCount int
	usesIdlePriority            bool

	// hasIdleJob limits the idle priority to one job, because a preempted thread counts towards GOMAXPROCS.
	hasIdleJob   atomic.Bool
	mutex        sync.Mutex
	runningCount int
}

func (j *jobRunner) runJob(slack time.Duration, work func()) {
	if j.jobThreadCount > j.threadCount {
		j.addRunning(1)
		defer j.addRunning(-1)
	}
	if slack <= 0 || !j.usesIdlePriority || j.hasIdleJob.Swap(true) {
		work()
		return
	}
	defer j.hasIdleJob.Store(false)
	// A collection stops all threads, so during the job it would make the actor wait for a preempted one.
	if isCollectionNear() {
		runtime.GC()
	}
	runAtIdlePriority(slack, work)
}

func (j *jobRunner) addRunning(count int) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.runningCount += count
	if j.runningCount > 0 {
		runtime.GOMAXPROCS(j.jobThreadCount)
	} else if !hasOtherWork() {
		runtime.GOMAXPROCS(j.threadCount)
	}
}

// hasOtherWork reports whether another goroutine runs, such as a compaction that a job has started.
func hasOtherWork() bool {
	samples := []metrics.Sample{{Name: "/sched/goroutines/running:goroutines"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64() > 1
}

// isCollectionNear reports whether the heap has grown by 3/4 of the way from the last collection to its goal.
func isCollectionNear() bool {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}}
	metrics.Read(samples)
	live, goal, size := samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64()
	return 4*size >= live+3*goal
}

package node

import (
	"runtime"
	"runtime/metrics"
	"sync/atomic"
	"time"
)

// jobRunner runs a process's offloaded work (journal/scheduling.md).
type jobRunner struct {
	usesIdlePriority bool

	// hasIdleJob limits the idle priority to one job, because a preempted thread counts towards GOMAXPROCS.
	hasIdleJob atomic.Bool
	// configuredThreadCount is the number of threads at the last slowMonitorThread that succeeded, or 0.
	configuredThreadCount atomic.Int64
}

// updateTimerSlacks calls slowMonitorThread if the number of threads has changed. The monitor creates
// threads when system calls block, and they inherit its timer slack, which would delay the actor's timers.
func (j *jobRunner) updateTimerSlacks() error {
	runtimeCount, _ := runtime.ThreadCreateProfile(nil)
	if int64(runtimeCount) == j.configuredThreadCount.Load() {
		return nil
	}
	kernelCount, err := slowMonitorThread()
	if err == nil {
		// The runtime counts a thread before the kernel has it.
		j.configuredThreadCount.Store(int64(min(runtimeCount, kernelCount)))
	}
	return err
}

func (j *jobRunner) runJob(slack time.Duration, work func()) {
	if j.configuredThreadCount.Load() > 0 {
		_ = j.updateTimerSlacks() // The next job retries after an error.
	}
	if slack <= 0 || !j.usesIdlePriority || j.hasIdleJob.Swap(true) {
		work()
		return
	}
	defer j.hasIdleJob.Store(false)
	deadline := time.Now().Add(slack)
	// A collection stops all threads, so during the job it would make the actor wait for a preempted one.
	if isCollectionNear() {
		runtime.GC()
	}
	runAtIdlePriority(deadline, work)
}

// isCollectionNear reports whether the heap has grown by 3/4 of the way from the last collection to its goal.
func isCollectionNear() bool {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}}
	metrics.Read(samples)
	live, goal, size := samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64()
	return 4*size >= live+3*goal
}

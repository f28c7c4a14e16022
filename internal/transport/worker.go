package transport

import (
	"runtime"

	"github.com/fallowmere/hopgate/internal/transport/rawsocket"
)

// maxIdleWorkerCount goroutines are kept for offloaded work, because a new one must grow its stack.
const maxIdleWorkerCount = 2

// startJob runs job on an idle worker, or else on a new one.
func (r *Runtime) startJob(job func()) {
	select {
	case r.jobs <- job:
	default:
		r.goroutines.Go(func() {
			for ; job != nil; job = r.waitForJob() {
				r.runJob(job)
			}
		})
	}
}

// runJob keeps events running while jobs occupy every processor.
func (r *Runtime) runJob(job func()) {
	defer r.runningJobCount.Add(-1)
	if int(r.runningJobCount.Add(1)) >= runtime.GOMAXPROCS(0) {
		rawsocket.EnablePreemption()
	}
	job()
}

// waitForJob returns nil if the worker is not needed.
func (r *Runtime) waitForJob() (job func()) {
	defer r.idleWorkerCount.Add(-1)
	if r.idleWorkerCount.Add(1) <= maxIdleWorkerCount {
		select {
		case job = <-r.jobs:
		case <-r.Done():
		}
	}
	return job
}

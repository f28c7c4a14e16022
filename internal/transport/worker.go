package transport

// maxIdleWorkerCount goroutines are kept for offloaded work, because a new one must grow its stack.
const maxIdleWorkerCount = 2

// startJob runs job on an idle worker, or else on a new one.
func (r *Runtime) startJob(job func()) {
	select {
	case r.jobs <- job:
	default:
		r.goroutines.Go(func() {
			for ; job != nil; job = r.waitForJob() {
				job()
			}
		})
	}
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

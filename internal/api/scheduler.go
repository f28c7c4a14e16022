package api

import (
	"slices"
	"sync"
	"time"
)

const (
	// sliceDuration is the time after which the scheduler ends its event, so that Raft and blocks get the actor.
	sliceDuration = 2 * time.Millisecond
	// A queue gets 1/timeCostFactor of the actor's time once it is maxTimeDebt ahead of that rate.
	timeCostFactor = 2
	maxTimeDebt    = 100 * time.Millisecond
	// maxTaskCharge bounds the time that one task counts. A task's duration includes preemption, and
	// the blocks that the replica applies at the end of any call.
	maxTaskCharge = 20 * time.Millisecond
	// maxQueryCharge replaces it for an application's query. It excludes only a suspension of the process.
	maxQueryCharge = 2 * time.Second
)

// taskQueue is one client's callbacks for the actor, in order. The scheduler's mutex guards it.
type taskQueue struct {
	tasks []func()
	// withinRateAt is when the time that the queue has used is within its rate again.
	withinRateAt time.Time
}

// scheduler runs the API's callbacks on the actor in short events. The queue that has used the
// least time recently goes first, so one client's backlog delays another client by one task.
type scheduler struct {
	post func(func()) bool
	// stopped is closed once post has failed.
	stopped chan struct{}
	// wake interrupts the wait for a queue that is over its rate.
	wake chan struct{}

	mutex sync.Mutex
	// active has the queues with tasks.
	active        []*taskQueue
	isDispatching bool
}

func newScheduler(post func(func()) bool) *scheduler {
	return &scheduler{post: post, stopped: make(chan struct{}), wake: make(chan struct{}, 1)}
}

// enqueue adds task to queue. It never blocks, so the actor may call it.
func (s *scheduler) enqueue(queue *taskQueue, task func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if queue.tasks = append(queue.tasks, task); len(queue.tasks) == 1 {
		s.active = append(s.active, queue)
		signalChannel(s.wake)
	}
	if !s.isDispatching {
		s.isDispatching = true
		go s.dispatchSlices()
	}
}

// runOrEnqueue is enqueue for the actor, but runs task at once if queue is empty and has used little time.
// A barrier or a block starts the tasks of many requests in one event.
func (s *scheduler) runOrEnqueue(queue *taskQueue, task func()) {
	s.mutex.Lock()
	isIdle := len(queue.tasks) == 0 && time.Until(queue.withinRateAt) < sliceDuration
	s.mutex.Unlock()
	if isIdle {
		s.runTask(queue, task)
	} else {
		s.enqueue(queue, task)
	}
}

func (s *scheduler) runTask(queue *taskQueue, task func()) {
	startedAt := time.Now()
	task()
	s.addCost(queue, startedAt, min(time.Since(startedAt), maxTaskCharge))
}

func (s *scheduler) addCost(queue *taskQueue, startedAt time.Time, duration time.Duration) {
	cost := timeCostFactor * duration
	s.mutex.Lock()
	defer s.mutex.Unlock()
	queue.withinRateAt = startedAt.Add(max(queue.withinRateAt.Sub(startedAt), 0) + cost)
}

// chargeExcess adds to queue what runTask leaves out of duration, a part of the current task that applies no block.
func (s *scheduler) chargeExcess(queue *taskQueue, duration time.Duration) {
	if duration > maxTaskCharge {
		s.addCost(queue, time.Now().Add(-duration), min(duration, maxQueryCharge)-maxTaskCharge)
	}
}

// dispatchSlices posts one event at a time until no task is left.
func (s *scheduler) dispatchSlices() {
	finished := make(chan struct{}, 1)
	runSlice := func() {
		defer signalChannel(finished)
		for startedAt := time.Now(); s.runNextTask(); {
			if time.Since(startedAt) >= sliceDuration {
				return
			}
		}
	}
	for {
		s.mutex.Lock()
		queue, delay := s.selectQueue()
		s.isDispatching = queue != nil
		s.mutex.Unlock()
		switch {
		case queue == nil:
			return
		case delay > 0:
			select {
			case <-time.After(delay):
			case <-s.wake:
			}
		case s.post(runSlice):
			<-finished
		default:
			close(s.stopped)
			return
		}
	}
}

// selectQueue returns the next queue to serve, or nil, and the time until it may run.
func (s *scheduler) selectQueue() (*taskQueue, time.Duration) {
	if len(s.active) == 0 {
		return nil, 0
	}
	queue := slices.MinFunc(s.active, func(a, b *taskQueue) int {
		return a.withinRateAt.Compare(b.withinRateAt)
	})
	return queue, max(time.Until(queue.withinRateAt), 0) - maxTimeDebt
}

// runNextTask reports whether there was a task that may run now.
func (s *scheduler) runNextTask() bool {
	s.mutex.Lock()
	queue, delay := s.selectQueue()
	if queue == nil || delay > 0 {
		s.mutex.Unlock()
		return false
	}
	task := queue.tasks[0]
	if queue.tasks[0], queue.tasks = nil, queue.tasks[1:]; len(queue.tasks) == 0 {
		s.active = slices.DeleteFunc(s.active, func(other *taskQueue) bool { return other == queue })
	}
	s.mutex.Unlock()
	s.runTask(queue, task)
	return true
}

// signalChannel makes a channel of capacity 1 ready.
func signalChannel(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

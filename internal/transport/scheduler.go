package transport

import (
	"container/heap"
	"context"
	"math"
	"time"
)

const (
	// maxPostBatch is the number of posted callbacks that may share one flush.
	maxPostBatch = 256
	// maxDelay keeps due times from overflowing.
	maxDelay = time.Duration(math.MaxInt64 / 2)
	notArmed = time.Duration(-1)
)

type timer struct {
	queue    *timerQueue
	dueTime  time.Duration
	sequence uint64
	index    int // in the heap, or -1
	callback func()
}

// Stop implements actor.Timer.
func (t *timer) Stop() {
	if t.index >= 0 {
		heap.Remove(t.queue, t.index)
	}
}

// timerQueue is a heap of timers by due time, then by order of creation, behind one alarm.
type timerQueue struct {
	pending   []*timer
	sequence  uint64
	alarm     *alarm
	alarmTime time.Duration
}

func (q *timerQueue) Len() int { return len(q.pending) }

func (q *timerQueue) Less(i, j int) bool {
	first, second := q.pending[i], q.pending[j]
	return first.dueTime < second.dueTime || first.dueTime == second.dueTime && first.sequence < second.sequence
}

func (q *timerQueue) Swap(i, j int) {
	q.pending[i], q.pending[j] = q.pending[j], q.pending[i]
	q.pending[i].index, q.pending[j].index = i, j
}

func (q *timerQueue) Push(value any) {
	added := value.(*timer)
	added.index, q.pending = len(q.pending), append(q.pending, added)
}

func (q *timerQueue) Pop() any {
	last := len(q.pending) - 1
	removed := q.pending[last]
	removed.index, q.pending[last], q.pending = -1, nil, q.pending[:last]
	return removed
}

func (r *Runtime) getElapsed() time.Duration { return r.clock.Elapsed() }

func (r *Runtime) addTimer(delay time.Duration, callback func()) *timer {
	r.timers.sequence++
	added := &timer{
		queue:    &r.timers,
		dueTime:  r.getElapsed() + min(max(delay, 0), maxDelay),
		sequence: r.timers.sequence,
		callback: callback,
	}
	heap.Push(&r.timers, added)
	return added
}

// armAlarm sets the alarm to the earliest due time, at most once per event.
func (r *Runtime) armAlarm() {
	if timers := &r.timers; timers.Len() > 0 && timers.pending[0].dueTime != timers.alarmTime {
		timers.alarmTime = timers.pending[0].dueTime
		timers.alarm.setDelay(timers.alarmTime - r.getElapsed())
	}
}

// runTimers runs the timers until the runtime stops.
func (r *Runtime) runTimers() {
	context.AfterFunc(r.context, r.timers.alarm.close)
	r.timers.alarm.serveExpiries(func() { r.runEvent(r.runDueTimers) })
}

// runPosts runs the posted callbacks on one goroutine, whose stack stays grown.
func (r *Runtime) runPosts() {
	done := r.Done()
	for {
		select {
		case callback := <-r.posts:
			r.runEvent(func() {
				callback()
				for count := min(len(r.posts), maxPostBatch-1); count > 0 && !r.isStopped; count-- {
					(<-r.posts)()
				}
			})
		case <-done:
			return
		}
	}
}

// runImmediateTimers ends an event with the timers that are due already, which saves the alarm's interrupt.
func (r *Runtime) runImmediateTimers() {
	if !r.isStopped && r.timers.Len() > 0 && r.timers.pending[0].dueTime <= r.getElapsed() {
		r.flushPeers()
		r.runDueTimers()
	}
}

// runDueTimers leaves timers that its callbacks add to a later event, so that a chain of zero
// delays cannot starve the connections.
func (r *Runtime) runDueTimers() {
	timers := &r.timers
	timers.alarmTime = notArmed
	now, lastSequence := r.getElapsed(), timers.sequence
	for !r.isStopped && timers.Len() > 0 && timers.pending[0].dueTime <= now && timers.pending[0].sequence <= lastSequence {
		heap.Pop(timers).(*timer).callback()
	}
}

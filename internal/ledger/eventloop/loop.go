// Package eventloop runs the events of one replica: its frames, timers and offloaded jobs.
package eventloop

import (
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/statemachine"
)

// Loop is an actor.Environment whose events end with a call of advance, and may end with a fault.
type Loop struct {
	actor.Environment
	advance     func() (hasMoreWork bool)
	handleFault func(error)

	isInEvent, isStopped bool
	// hasNestedEvent is set when a callback has called the replica, which may have more to do then.
	hasNestedEvent bool
	generation     uint64
	// diskJobStarts has the monotonic start times of the offloaded jobs that use the disk, oldest first.
	diskJobStarts []time.Duration
	// replaceDisk is set while the replica is suspended. It runs when diskJobStarts is empty.
	replaceDisk func()
}

// New returns a loop that calls advance after each event until no work is left. handleFault runs outside any event.
func New(env actor.Environment, advance func() (hasMoreWork bool), handleFault func(error)) *Loop {
	return &Loop{Environment: env, advance: advance, handleFault: handleFault}
}

// CheckError ends the current event with a fault unless err is nil.
func CheckError(err error) {
	if err != nil {
		panic(statemachine.Fault{Err: err})
	}
}

// RunEvent runs handle and then all the work that it made possible. A nested call only runs handle.
func (l *Loop) RunEvent(handle func()) {
	if l.isStopped {
		return
	}
	if l.isInEvent {
		l.hasNestedEvent = true
		handle()
		return
	}
	l.isInEvent = true
	defer func() {
		l.isInEvent = false
		switch value := recover().(type) {
		case nil:
		case statemachine.Fault:
			l.handleFault(value.Err)
		default:
			panic(value)
		}
	}()
	handle()
	if replace := l.replaceDisk; replace != nil && len(l.diskJobStarts) == 0 && !l.isStopped {
		l.replaceDisk = nil
		replace()
	}
	for hasMoreWork := true; hasMoreWork || l.hasNestedEvent; hasMoreWork = l.advance() {
		l.hasNestedEvent = false
	}
}

// Stop drops all later events.
func (l *Loop) Stop() { l.isStopped = true }

// IsStopped reports whether Stop was called.
func (l *Loop) IsStopped() bool { return l.isStopped }

// EndGeneration cancels all deadlines, and the callbacks of OffloadJob.
func (l *Loop) EndGeneration() { l.generation++ }

// GetGeneration returns the number of calls of EndGeneration.
func (l *Loop) GetGeneration() uint64 { return l.generation }

// OffloadJob runs work concurrently, then done unless the generation has ended in between.
func (l *Loop) OffloadJob(work, done func()) {
	generation := l.generation
	l.Offload(work, func() {
		if generation == l.generation {
			l.RunEvent(done)
		}
	})
}

// OffloadDiskJob runs work, which uses the disk, concurrently and then done. The disk is not
// replaced in between, but the generation may end.
func (l *Loop) OffloadDiskJob(work func() error, done func(err error)) {
	var err error
	startedAt := l.Elapsed()
	l.diskJobStarts = append(l.diskJobStarts, startedAt)
	l.Offload(func() { err = work() }, func() {
		index := slices.Index(l.diskJobStarts, startedAt)
		l.diskJobStarts = slices.Delete(l.diskJobStarts, index, index+1)
		l.RunEvent(func() { done(err) })
	})
}

// ReplaceDisk runs replace at the end of the first event, this one included, after which no job uses the disk.
func (l *Loop) ReplaceDisk(replace func()) { l.replaceDisk = replace }

// GetOldestDiskJobAge returns how long the oldest disk job in progress has run, or 0.
func (l *Loop) GetOldestDiskJobAge() time.Duration {
	if len(l.diskJobStarts) == 0 {
		return 0
	}
	return l.Elapsed() - l.diskJobStarts[0]
}

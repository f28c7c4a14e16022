// Package actortest runs many actors on one goroutine in virtual time, with a simulated network
// and fault injection. A run depends only on its seed, so every failure replays exactly.
//
// A World is not safe for concurrent use. Separate Worlds share nothing.
package actortest

import (
	"log/slog"
	"math/rand/v2"
	"time"
)

// Range is an inclusive interval from which durations are drawn uniformly.
type Range struct{ Min, Max time.Duration }

// Options configures a World. The zero value is a reliable, ordered local network.
type Options struct {
	// Latency is the one-way delay of a frame. The default is 100 to 500 microseconds.
	Latency Range
	// OffloadDelay is the delay before offloaded work runs, and again before its completion
	// callback runs. The default is 50 to 500 microseconds.
	OffloadDelay Range
	// LossRate is the probability that a frame is dropped.
	LossRate float64
	// DuplicationRate is the probability that a frame is delivered twice.
	DuplicationRate float64
	// ReorderRate is the probability that a frame is held for ReorderDelay while later ones pass.
	ReorderRate float64
	// ReorderDelay defaults to 1 to 20 milliseconds.
	ReorderDelay Range
	// Logger receives the logs of all processes. The default discards them.
	Logger *slog.Logger
}

// StartTime is the wall clock of a new World.
var StartTime = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// World is a set of named processes, the network between them and a virtual clock.
type World struct {
	// Filter, if set, sees each frame when it is sent and drops it by returning false. It must not
	// modify frame.
	Filter func(from, to string, frame []byte) bool
	// OnFail, if set, is called after a process has stopped through Environment.Fail.
	OnFail func(name string, err error)

	options    Options
	random     *rand.Rand
	elapsed    time.Duration
	queue      eventQueue
	sequence   uint64
	freeEvents []*event
	processes  []*process
	byName     map[string]*process
	traceHash  uint64
	eventCount uint64
}

// NewWorld returns a World without processes.
func NewWorld(seed uint64, options Options) *World {
	world := &World{random: rand.New(rand.NewPCG(seed, 0)), byName: map[string]*process{}}
	world.SetOptions(options)
	return world
}

// SetOptions replaces the options. Scheduled events keep their times and running processes keep
// their loggers.
func (w *World) SetOptions(options Options) {
	if options.Latency == (Range{}) {
		options.Latency = Range{Min: 100 * time.Microsecond, Max: 500 * time.Microsecond}
	}
	if options.OffloadDelay == (Range{}) {
		options.OffloadDelay = Range{Min: 50 * time.Microsecond, Max: 500 * time.Microsecond}
	}
	if options.ReorderDelay == (Range{}) {
		options.ReorderDelay = Range{Min: time.Millisecond, Max: 20 * time.Millisecond}
	}
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	w.options = options
}

// GetOptions returns the current options, with defaults filled in.
func (w *World) GetOptions() Options { return w.options }

// Now returns the true wall clock, without any process's offset.
func (w *World) Now() time.Time { return StartTime.Add(w.elapsed) }

// Elapsed returns the virtual time since NewWorld.
func (w *World) Elapsed() time.Duration { return w.elapsed }

// Random returns the World's seeded random source.
func (w *World) Random() *rand.Rand { return w.random }

// GetTraceHash returns a digest of the time, kind, process and frame of every event so far. Two
// runs of deterministic actors from one seed have equal digests.
func (w *World) GetTraceHash() uint64 { return w.traceHash }

// GetEventCount returns the number of events that have run.
func (w *World) GetEventCount() uint64 { return w.eventCount }

// After runs callback outside every process once delay has elapsed.
func (w *World) After(delay time.Duration, callback func()) {
	w.schedule(w.elapsed+max(delay, 0), event{callback: callback})
}

// RunFor runs all events of the next duration and advances the clock by it.
func (w *World) RunFor(duration time.Duration) {
	w.RunUntil(func() bool { return false }, duration)
}

// RunUntil runs events until condition holds or limit has elapsed, and reports whether condition
// holds. It evaluates condition before the first event and after each one.
func (w *World) RunUntil(condition func() bool, limit time.Duration) bool {
	deadline := w.elapsed + limit
	for !condition() {
		if !w.runNextEvent(deadline) {
			w.elapsed = max(w.elapsed, deadline)
			return condition()
		}
	}
	return true
}

// runNextEvent reports whether an event was due at or before deadline.
func (w *World) runNextEvent(deadline time.Duration) bool {
	for len(w.queue) > 0 && w.queue[0].time <= deadline {
		next := w.queue.pop()
		scheduled := next.event
		if scheduled.kind == kindTimer && scheduled.callback == nil {
			continue
		}
		// An event that a pause deferred has a time in the past.
		w.elapsed = max(w.elapsed, next.time)
		if scheduled.kind == kindFrame && scheduled.target == nil {
			scheduled.target = scheduled.peer.current
		}
		if target := scheduled.target; target != nil && target.isPaused {
			target.deferred = append(target.deferred, next)
			continue
		}
		current := *scheduled
		*scheduled = event{}
		if current.kind != kindTimer {
			w.freeEvents = append(w.freeEvents, scheduled)
		}
		w.dispatch(&current)
		return true
	}
	return false
}

func (w *World) dispatch(current *event) {
	switch target := current.target; {
	case current.kind == kindFrame:
		w.deliverFrame(current)
	case target == nil:
		current.callback()
	case target.isStopped:
	case current.kind == kindDisconnect:
		target.getLink(current.peer).isHintPending = false
		w.traceEvent(current, uint64(current.peer.index))
		target.actor.Disconnect(current.peer.name)
	default:
		w.traceEvent(current, 0)
		current.callback()
	}
}

func (w *World) traceEvent(current *event, detail uint64) {
	w.eventCount++
	for _, word := range [...]uint64{uint64(w.elapsed), uint64(current.target.index)<<8 | uint64(current.kind), detail} {
		mixed := (w.traceHash ^ word) * 0x9e3779b97f4a7c15
		w.traceHash = mixed ^ mixed>>32
	}
}

func (w *World) schedule(dueTime time.Duration, added event) *event {
	var stored *event
	if last := len(w.freeEvents) - 1; last >= 0 && added.kind != kindTimer {
		stored = w.freeEvents[last]
		w.freeEvents = w.freeEvents[:last]
	} else {
		stored = new(event)
	}
	*stored = added
	w.sequence++
	w.queue.push(entry{time: dueTime, sequence: w.sequence, event: stored})
	return stored
}

func (w *World) drawDuration(bounds Range) time.Duration {
	return bounds.Min + time.Duration(w.random.Int64N(int64(max(bounds.Max-bounds.Min, 0))+1))
}

func (w *World) drawOutcome(probability float64) bool {
	return probability > 0 && w.random.Float64() < probability
}

package actortest

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
)

// process is the state of a name, which survives restarts.
type process struct {
	name         string
	index        int
	current      *incarnation // nil while the process is down
	links        []link       // outbound, by the receiver's index
	clockOffset  time.Duration
	load         actor.Load
	isPoweredOff bool
	failure      error
}

// incarnation is one run of a process, from Start until it stops. It implements actor.Environment.
type incarnation struct {
	*process
	world     *World
	actor     actor.Actor
	random    *rand.Rand
	logger    *slog.Logger
	startTime time.Duration
	isStopped bool
	isPaused  bool
	deferred  []entry // events that fell due while paused
}

func (w *World) getProcess(name string) *process {
	named, ok := w.byName[name]
	if !ok {
		named = &process{name: name, index: len(w.processes)}
		w.byName[name] = named
		w.processes = append(w.processes, named)
	}
	return named
}

// Start creates the process name and calls its actor's Start before returning. A running process
// of that name is crashed first.
func (w *World) Start(name string, create func(actor.Environment) actor.Actor) {
	w.Crash(name)
	named := w.getProcess(name)
	started := &incarnation{
		process: named, world: w, startTime: w.elapsed,
		random: rand.New(rand.NewPCG(w.random.Uint64(), w.random.Uint64())),
		logger: w.options.Logger.With("process", name),
	}
	named.current = started
	named.isPoweredOff = false
	named.failure = nil
	started.actor = create(started)
	if !started.isStopped {
		started.actor.Start()
	}
}

// Crash stops the process name, if it runs, with its timers and offloaded work. Frames that it has
// sent still arrive, and then its peers get a Disconnect hint.
func (w *World) Crash(name string) { w.stopProcess(w.getProcess(name)) }

// PowerOff is Crash without any Disconnect hint, now or for frames sent until the next Start.
func (w *World) PowerOff(name string) {
	named := w.getProcess(name)
	named.isPoweredOff = true
	w.stopProcess(named)
}

func (w *World) stopProcess(named *process) {
	if stopped := named.current; stopped != nil {
		named.current = nil
		stopped.isStopped = true
		stopped.isPaused = false
		stopped.deferred = nil
		stopped.actor = nil
		w.closeLinks(named)
	}
}

// Pause defers every event of the process name until Resume. Its clocks keep running.
func (w *World) Pause(name string) {
	if running := w.getProcess(name).current; running != nil {
		running.isPaused = true
	}
}

// Resume schedules the deferred events of the process name in their original order.
func (w *World) Resume(name string) {
	if running := w.getProcess(name).current; running != nil {
		for _, deferred := range running.deferred {
			w.queue.push(deferred)
		}
		running.isPaused, running.deferred = false, nil
	}
}

// IsRunning reports whether the process name has started and not stopped. It may be paused.
func (w *World) IsRunning(name string) bool { return w.getProcess(name).current != nil }

// GetFailure returns the error that the process name passed to Fail since its last Start, or nil.
func (w *World) GetFailure(name string) error { return w.getProcess(name).failure }

// SetClockOffset sets the error of the wall clock of the process name. It survives restarts.
func (w *World) SetClockOffset(name string, offset time.Duration) {
	w.getProcess(name).clockOffset = offset
}

// SetLoad sets the result of GetLoad in the process name, which is zero by default. It survives restarts.
func (w *World) SetLoad(name string, load actor.Load) { w.getProcess(name).load = load }

// Post schedules callback as an event of the process name at the current time. It returns false
// if the process is down.
func (w *World) Post(name string, callback func()) bool {
	running := w.getProcess(name).current
	if running != nil {
		w.schedule(w.elapsed, event{target: running, callback: callback})
	}
	return running != nil
}

func (i *incarnation) Name() string           { return i.name }
func (i *incarnation) Now() time.Time         { return StartTime.Add(i.world.elapsed + i.clockOffset) }
func (i *incarnation) Elapsed() time.Duration { return i.world.elapsed - i.startTime }
func (i *incarnation) GetLoad() actor.Load    { return i.load }
func (i *incarnation) Random() *rand.Rand     { return i.random }
func (i *incarnation) Logger() *slog.Logger   { return i.logger }

func (i *incarnation) After(delay time.Duration, callback func()) actor.Timer {
	return i.world.schedule(i.world.elapsed+max(delay, 0), event{kind: kindTimer, target: i, callback: callback})
}

// Offload runs work and done as two events, so that a crash can fall before or between them.
func (i *incarnation) Offload(work, done func()) {
	i.scheduleOffloadStep(func() {
		work()
		i.scheduleOffloadStep(done)
	})
}

func (i *incarnation) scheduleOffloadStep(step func()) {
	world := i.world
	world.schedule(world.elapsed+world.drawDuration(world.options.OffloadDelay), event{target: i, callback: step})
}

func (i *incarnation) Fail(err error) {
	if i.isStopped {
		return
	}
	i.failure = err
	i.world.stopProcess(i.process)
	if i.world.OnFail != nil {
		i.world.OnFail(i.name, err)
	}
}

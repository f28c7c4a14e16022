// Package loadmeter measures the actor.Load of the calling process, without privileges.
package loadmeter

import (
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
)

// meanPeriod is the least time that GetMeanLoad covers.
const meanPeriod = 10 * time.Second

// limit is a bound of the process's CPU: its affinity mask, or the quota of a control group.
type limit struct {
	cores float64
	// A quota counts usedTime, and an affinity mask idleTime and stolenTime.
	isQuota                        bool
	idleTime, usedTime, stolenTime time.Duration
}

// getIdleCores returns the mean number of idle cores during the interval since previous.
func (l limit) getIdleCores(previous limit, interval time.Duration) float64 {
	idleCores := divideTimes(l.idleTime-previous.idleTime, interval)
	if l.isQuota {
		idleCores = l.cores - divideTimes(l.usedTime-previous.usedTime, interval)
	}
	return min(max(idleCores, 0), l.cores)
}

// reading is the counters at one time.
type reading struct {
	takenAt                             time.Time
	cpuTime, runQueueTime, loopBusyTime time.Duration
	// limits is by a name that changes with the limit's scope. It is empty if the system has no counters.
	limits map[string]limit
}

// getLoadSince returns the mean load between previous and r. The machine's is unknown if the limits have changed.
func (r *reading) getLoadSince(previous *reading) actor.Load {
	interval, cpuTime := r.takenAt.Sub(previous.takenAt), r.cpuTime-previous.cpuTime
	load := actor.Load{
		OwnCores:         divideTimes(cpuTime, interval),
		RunQueueRatio:    divideTimes(max(r.runQueueTime-previous.runQueueTime, 0), cpuTime),
		LoopBusyFraction: min(divideTimes(r.loopBusyTime-previous.loopBusyTime, interval), 1),
	}
	var cores, idleCores, stolenFraction float64
	for name, bound := range r.limits {
		before, ok := previous.limits[name]
		if !ok || interval <= 0 {
			return load
		}
		if cores == 0 {
			cores, idleCores = bound.cores, bound.cores
		}
		cores, idleCores = min(cores, bound.cores), min(idleCores, bound.getIdleCores(before, interval))
		if !bound.isQuota {
			stolenFraction = min(max(divideTimes(bound.stolenTime-before.stolenTime, interval)/bound.cores, 0), 1)
		}
	}
	if cores > 0 {
		load.Cores, load.Utilization, load.StolenFraction = cores, 1-idleCores/cores, stolenFraction
	}
	return load
}

func divideTimes(dividend, divisor time.Duration) float64 {
	if divisor <= 0 {
		return 0
	}
	return float64(dividend) / float64(divisor)
}

// Meter measures the intervals between the calls of Measure. The zero value is valid, and safe for concurrent use.
type Meter struct {
	// WatchSignal, unless nil, has room for one value, which it has from the first GetLoad of an interval to its end.
	WatchSignal chan struct{}

	loopBusyTime atomic.Int64
	// isWatched is set by GetLoad, and cleared by Measure.
	isWatched atomic.Bool
	loads     atomic.Pointer[loads]

	mutex  sync.Mutex
	kernel kernelCounters
	// readings has the newest one last.
	readings []reading
}

type loads struct{ latest, mean actor.Load }

// AddLoopBusyTime reports the duration of an event.
func (m *Meter) AddLoopBusyTime(duration time.Duration) { m.loopBusyTime.Add(int64(duration)) }

// Measure ends an interval and starts the next one. It returns that interval's load, and whether GetLoad was called in it.
func (m *Meter) Measure() (load actor.Load, wasWatched bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	current := reading{
		cpuTime:      time.Duration(usage.Utime.Nano() + usage.Stime.Nano()),
		runQueueTime: m.kernel.readRunQueueTime(), loopBusyTime: time.Duration(m.loopBusyTime.Load()),
		limits: m.kernel.readLimits(), takenAt: time.Now(),
	}
	m.addReading(current)
	select {
	case <-m.WatchSignal:
	default:
	}
	return m.getLoads().latest, m.isWatched.Swap(false)
}

func (m *Meter) addReading(current reading) {
	for len(m.readings) > 1 && current.takenAt.Sub(m.readings[1].takenAt) >= meanPeriod {
		m.readings = m.readings[1:]
	}
	if count := len(m.readings); count > 0 {
		m.loads.Store(&loads{latest: current.getLoadSince(&m.readings[count-1]), mean: current.getLoadSince(&m.readings[0])})
	}
	m.readings = append(m.readings, current)
}

// GetLoad returns the load of the last interval. It is zero before the second call of Measure.
func (m *Meter) GetLoad() actor.Load {
	if !m.isWatched.Swap(true) {
		select {
		case m.WatchSignal <- struct{}{}:
		default:
		}
	}
	return m.getLoads().latest
}

// GetMeanLoad returns the load of the last intervals that cover 10 s.
func (m *Meter) GetMeanLoad() actor.Load { return m.getLoads().mean }

func (m *Meter) getLoads() loads {
	if measured := m.loads.Load(); measured != nil {
		return *measured
	}
	return loads{}
}

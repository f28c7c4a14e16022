// Package cpumeter measures, without privileges, how much of the CPU that a process may use is idle.
package cpumeter

import (
	"syscall"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
)

// limit is a bound of the process's CPU: its affinity mask, or the quota of a control group.
type limit struct {
	capacity actor.Millicores
	// Only one of the counters idleTime and usedTime is set.
	idleTime, usedTime time.Duration
	isQuota            bool
}

// getIdle returns the mean idle CPU during the interval since previous.
func (l limit) getIdle(previous limit, interval time.Duration) actor.Millicores {
	idle := toMillicores(l.idleTime-previous.idleTime, interval)
	if l.isQuota {
		idle = l.capacity - toMillicores(l.usedTime-previous.usedTime, interval)
	}
	return min(max(idle, 0), l.capacity)
}

// reading is the kernel's counters at one time.
type reading struct {
	takenAt time.Time
	ownTime time.Duration
	// limits is by a name that changes with the limit's scope. It is empty if the system has no counters.
	limits map[string]limit
}

// Meter measures the intervals between its calls. The zero value is valid.
type Meter struct{ previous reading }

// Measure returns the load since the previous call, without its Machine. Capacity is 0 at the first call, after
// a change of the affinity mask, on other systems than Linux, and without includesMachine.
func (m *Meter) Measure(includesMachine bool) actor.MachineLoad {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	current := reading{takenAt: time.Now(), ownTime: time.Duration(usage.Utime.Nano() + usage.Stime.Nano())}
	if includesMachine {
		current.limits = readLimits()
	}
	return m.addReading(current)
}

func (m *Meter) addReading(current reading) (load actor.MachineLoad) {
	previous, interval := m.previous, current.takenAt.Sub(m.previous.takenAt)
	m.previous = current
	if previous.takenAt.IsZero() || interval <= 0 {
		return load
	}
	load.Own = toMillicores(current.ownTime-previous.ownTime, interval)
	for name, bound := range current.limits {
		before, ok := previous.limits[name]
		if !ok {
			return actor.MachineLoad{Own: load.Own}
		}
		if load.Capacity == 0 {
			load.Capacity, load.Idle = bound.capacity, bound.capacity
		}
		load.Capacity, load.Idle = min(load.Capacity, bound.capacity), min(load.Idle, bound.getIdle(before, interval))
	}
	return load
}

func toMillicores(cpuTime, interval time.Duration) actor.Millicores {
	return actor.Millicores(float64(actor.Core) * float64(cpuTime) / float64(interval))
}

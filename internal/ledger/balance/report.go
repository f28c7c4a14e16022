// Package balance decides when a role, such as a ledger's leadership, moves to a process on another machine.
//
// Each holder of a role decides alone, from the reports of the processes that could replace it. Reports are hints:
// a wrong one costs time, never safety. journal/load-balancing.md has the argument and the measurements.
package balance

import (
	"math"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/wire"
)

const (
	// maxDelay bounds each delay of a report, so that one long stall does not dominate MeanLocalDelay.
	maxDelay = time.Second
	// meanPeriod is the time constant of the moving averages.
	meanPeriod = 15 * time.Second
	// MaxReportSize bounds the encoding of a report.
	MaxReportSize = 40
)

// Report is what a process has measured of itself. With the zero value, it neither takes nor gives up a role.
type Report struct {
	actor.MachineLoad
	// NetworkDelay is the round-trip time to the peers that the role needs.
	NetworkDelay time.Duration
	// LocalDelay is the time that the process's own disk and backlog add.
	LocalDelay time.Duration
	// MeanLocalDelay and MeanIdle are moving averages. A process that would take a role is judged by the worse of the
	// current and the mean value, because a throttled disk or a busy CPU has pauses.
	MeanLocalDelay time.Duration
	MeanIdle       actor.Millicores
}

// Update replaces the measurements, of which the previous ones are interval old.
func (r *Report) Update(load actor.MachineLoad, networkDelay, localDelay, interval time.Duration) {
	if r.Capacity == 0 {
		r.MeanIdle = load.Idle
	}
	r.MachineLoad, r.NetworkDelay, r.LocalDelay = load, min(networkDelay, maxDelay), min(localDelay, maxDelay)
	weight := float64(min(interval, maxDelay)) / float64(meanPeriod)
	r.MeanLocalDelay += time.Duration(weight * float64(r.LocalDelay-r.MeanLocalDelay))
	r.MeanIdle += actor.Millicores(math.Round(weight * float64(r.Idle-r.MeanIdle)))
}

func (r *Report) getExpectedLocalDelay() time.Duration { return max(r.LocalDelay, r.MeanLocalDelay) }

func (r *Report) getExpectedIdle() actor.Millicores { return min(r.Idle, r.MeanIdle) }

// Append appends the report's encoding, which is one byte for the zero value.
func (r *Report) Append(buffer []byte) []byte {
	buffer = wire.AppendUint(buffer, r.Machine)
	if r.Machine == 0 {
		return buffer
	}
	for _, amount := range [...]actor.Millicores{r.Capacity, r.Idle, r.Own, r.MeanIdle} {
		buffer = wire.AppendUint(buffer, amount)
	}
	for _, delay := range [...]time.Duration{r.NetworkDelay, r.LocalDelay, r.MeanLocalDelay} {
		buffer = wire.AppendUint(buffer, delay)
	}
	return buffer
}

// ReadReport decodes the result of Append.
func ReadReport(reader *wire.Reader) (r Report) {
	if r.Machine = reader.Uint32(); r.Machine == 0 {
		return r
	}
	for _, amount := range [...]*actor.Millicores{&r.Capacity, &r.Idle, &r.Own, &r.MeanIdle} {
		*amount = actor.Millicores(reader.Bounded(math.MaxInt32))
	}
	for _, delay := range [...]*time.Duration{&r.NetworkDelay, &r.LocalDelay, &r.MeanLocalDelay} {
		*delay = time.Duration(reader.Bounded(uint64(maxDelay)))
	}
	return r
}

// Package balance decides when a role, such as a ledger's leadership, moves to a process on another machine.
//
// The holder of a role decides alone, from the reports of the processes that could replace it. Reports are hints:
// a wrong one costs time, never safety. journal/decisions/leader-balancing.md has the options and the measurements.
package balance

import (
	"fmt"
	"math"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/wire"
)

const (
	// MinLateDelay is the Report.WorkDelay from which a holder is late. A message passes a leader several times.
	MinLateDelay = 40 * time.Millisecond
	// severeWorkDelay is the one from which a holder delays its messages by more than a move does.
	severeWorkDelay = 250 * time.Millisecond
	// maxDelay bounds each delay of a report, so that one long stall does not dominate MeanLocalDelay.
	maxDelay = time.Second
	// meanPeriod is the time constant of the moving averages.
	meanPeriod = 8 * time.Second
	// maxCountedCores bounds the base of a pressure: with that many idle cores, no thread waits.
	maxCountedCores = 4
	// A report encodes each number as a multiple of 1/numberScale, up to maxNumber.
	numberScale, maxNumber = 1000, 1 << 16
)

// Report is what a process has measured of itself and of its machine.
type Report struct {
	actor.Load
	// HasOwnHost is set if the network has no other process on the machine. It is not encoded.
	HasOwnHost bool
	// WorkDelay is how late a holder's work is now, whatever the reason. It is not encoded.
	WorkDelay time.Duration
	// ExcessUtilization is the part of a holder's Utilization that its present work does not usually need. It is not encoded.
	ExcessUtilization float64
	// NetworkDelay is the round-trip time to the peers that the role needs.
	NetworkDelay time.Duration
	// LocalDelay is the time that the process's own disk and backlog add.
	LocalDelay time.Duration
	// The means are moving averages. A target must be better in both the current and the mean values, because a
	// throttled disk, a busy CPU and a hypervisor have pauses.
	MeanUtilization, MeanStolenFraction float64
	MeanLocalDelay                      time.Duration
}

// IsLate reports whether the holder delays its messages by about as much as a move would.
func (r *Report) IsLate() bool { return r.WorkDelay >= MinLateDelay }

// IsSeverelyLate reports whether the holder delays them by more.
func (r *Report) IsSeverelyLate() bool { return r.WorkDelay >= severeWorkDelay }

// String formats the current values for a log.
func (r *Report) String() string {
	return fmt.Sprintf("utilization=%.2f excess_utilization=%.2f stolen_fraction=%.2f own_cores=%.2f run_queue_ratio=%.1f network_delay=%s local_delay=%s",
		r.Utilization, r.ExcessUtilization, r.StolenFraction, r.OwnCores, r.RunQueueRatio,
		r.NetworkDelay.Round(time.Millisecond), r.LocalDelay.Round(time.Millisecond))
}

// Sampler produces the reports of one process. The zero value is valid.
type Sampler struct {
	report    Report
	sampledAt time.Duration
}

// AddSample returns the report with the measurements at the monotonic time now.
func (s *Sampler) AddSample(load actor.Load, networkDelay, localDelay, now time.Duration) Report {
	r, interval := &s.report, now-s.sampledAt
	if r.Cores == 0 {
		r.MeanUtilization, r.MeanStolenFraction = load.Utilization, load.StolenFraction
	}
	r.Load, r.NetworkDelay, r.LocalDelay = load, min(networkDelay, maxDelay), min(localDelay, maxDelay)
	weight := -math.Expm1(-float64(interval) / float64(meanPeriod))
	r.MeanUtilization += weight * (r.Utilization - r.MeanUtilization)
	r.MeanStolenFraction += weight * (r.StolenFraction - r.MeanStolenFraction)
	r.MeanLocalDelay += time.Duration(weight * float64(r.LocalDelay-r.MeanLocalDelay))
	s.sampledAt = now
	return *r
}

func (r *Report) listNumbers() [6]*float64 {
	return [...]*float64{&r.Cores, &r.Utilization, &r.OwnCores, &r.RunQueueRatio, &r.LoopBusyFraction, &r.MeanUtilization}
}

func (r *Report) listDelays() [3]*time.Duration {
	return [...]*time.Duration{&r.NetworkDelay, &r.LocalDelay, &r.MeanLocalDelay}
}

func appendNumber(buffer []byte, number float64) []byte {
	return wire.AppendUint(buffer, uint64(math.Round(min(number, maxNumber)*numberScale)))
}

func readNumber(reader *wire.Reader) float64 {
	return float64(reader.Bounded(maxNumber*numberScale)) / numberScale
}

// Append appends the report's encoding, which ends a frame. It has the stolen fractions only with hasRulesV5: until then
// the receiver may run a release that refuses them.
func (r *Report) Append(buffer []byte, hasRulesV5 bool) []byte {
	for _, number := range r.listNumbers() {
		buffer = appendNumber(buffer, *number)
	}
	for _, delay := range r.listDelays() {
		buffer = wire.AppendUint(buffer, *delay)
	}
	if hasRulesV5 {
		buffer = appendNumber(appendNumber(buffer, r.StolenFraction), r.MeanStolenFraction)
	}
	return buffer
}

// ReadReport decodes the result of Append.
func ReadReport(reader *wire.Reader) (r Report) {
	for _, number := range r.listNumbers() {
		*number = readNumber(reader)
	}
	for _, delay := range r.listDelays() {
		*delay = time.Duration(reader.Bounded(uint64(maxDelay)))
	}
	if reader.Remaining() > 0 {
		r.StolenFraction, r.MeanStolenFraction = readNumber(reader), readNumber(reader)
	}
	return r
}

// getPressure returns the fraction of the machine's counted cores that is in use at utilization with addedCores of
// further work. It exceeds 1 if that work does not fit.
func (r *Report) getPressure(utilization, addedCores float64) float64 {
	counted := min(r.Cores, maxCountedCores)
	return max(1-(r.Cores*(1-utilization)-addedCores)/counted, 0)
}

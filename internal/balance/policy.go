package balance

import (
	"slices"
	"time"
)

const (
	// NetworkTolerance is the round-trip time that never makes a process slow.
	NetworkTolerance = 25 * time.Millisecond
	// localTolerance is larger, because a log write runs inside the finality delay, and its duration is noisy.
	localTolerance = 100 * time.Millisecond
	// A machine is busy from busyPressure, if the holder waits for it: its threads from busyRunQueueRatio, or its
	// events from busyLoopFraction.
	busyPressure, busyRunQueueRatio, busyLoopFraction = 0.5, 0.25, 0.5
	saturatedPressure                                 = 0.9
	// A move must leave the pressure of its target pressureMargin below that of its source before the move.
	pressureMargin = 0.1
	// A holder that has more than maxOwnFraction of its machine's CPU use would fill an equal machine too, because the
	// rest is mostly the kernel's and a tunnel's work for it.
	maxOwnFraction = 0.6
	// minWeight is the weight of a target that the role would fill, if that is still better.
	minWeight = 0.01
)

// Cause is the reason for a move.
type Cause string

// Causes, in order of urgency.
const (
	CauseNone      Cause = ""
	CauseBusy      Cause = "busy CPU"
	CauseSaturated Cause = "saturated CPU"
	CauseSlow      Cause = "slow disk, network or process"
)

// Candidate is a process on another machine that could take a role.
type Candidate struct {
	Report
	// ID is the caller's name for it.
	ID int
	// Cost is the number of cores that the role would add to its machine.
	Cost float64
}

// getExpectedPressure returns the pressure of the candidate's machine with the role. An unknown one is full.
func (c *Candidate) getExpectedPressure() float64 {
	if c.Cores == 0 {
		return 1
	}
	return c.getPressure(max(c.Utilization, c.MeanUtilization), c.Cost)
}

func (r *Report) getExpectedLocalDelay() time.Duration { return max(r.LocalDelay, r.MeanLocalDelay) }

// isOutpacedBy reports whether other is much faster than this process would be with localDelay.
func (r *Report) isOutpacedBy(other *Report, localDelay time.Duration) bool {
	return r.NetworkDelay > 2*other.NetworkDelay+NetworkTolerance || localDelay > 4*other.getExpectedLocalDelay()+localTolerance
}

func (r *Report) mayBeSlowerThan(other *Report) bool {
	return r.isOutpacedBy(other, r.getExpectedLocalDelay())
}

// hasShorterRunQueueThan reports whether this machine has idle CPU, while the saturated holder waits far longer for its own.
func (r *Report) hasShorterRunQueueThan(holder *Report) bool {
	return r.Cores > 0 && r.getPressure(max(r.Utilization, r.MeanUtilization), 0) < saturatedPressure &&
		holder.RunQueueRatio > 2*r.RunQueueRatio+1
}

// judgeCPU returns the cause that the holder's CPU gives for a move, and the highest pressure of a useful target.
func (r *Report) judgeCPU() (cause Cause, maxPressure float64) {
	if r.Cores == 0 || r.RunQueueRatio < busyRunQueueRatio && r.LoopBusyFraction < busyLoopFraction {
		return CauseNone, 0
	}
	if pressure := r.getPressure(r.Utilization, 0); pressure >= saturatedPressure {
		// The margin shrinks on a machine that is never idle, because its pressure does not show its excess of work.
		return CauseSaturated, pressure - min(pressureMargin, 2*(1-r.getPressure(r.MeanUtilization, 0)))
	}
	if pressure := r.getPressure(min(r.Utilization, r.MeanUtilization), 0); pressure >= busyPressure {
		return CauseBusy, pressure - pressureMargin
	}
	return CauseNone, 0
}

// ChooseTarget returns the ID of a candidate to which holder's role should move, unless the cause is CauseNone.
//
// No cycle of moves exists while the load is constant. No move goes to a process that is slower than another, and each
// move for CPU lowers the higher pressure of its two machines. The choice is random, weighted by the CPU that would
// remain, because many holders see the same reports.
func ChooseTarget(holder *Report, candidates []Candidate, random Random) (id int, cause Cause) {
	cpuCause, maxPressure := holder.judgeCPU()
	totalWeight := 0.0
	for index := range candidates {
		candidate := &candidates[index]
		reason, gain := cpuCause, maxPressure-candidate.getExpectedPressure()
		if holder.OwnCores > maxOwnFraction*holder.Utilization*holder.Cores && candidate.Cores <= holder.Cores {
			reason = CauseNone
		}
		if holder.isOutpacedBy(&candidate.Report, holder.LocalDelay) {
			reason, gain = CauseSlow, max(1-candidate.getExpectedPressure(), minWeight)
		} else if reason == CauseSaturated && candidate.hasShorterRunQueueThan(holder) {
			gain = max(gain, minWeight)
		}
		isFaster := func(other Candidate) bool { return candidate.mayBeSlowerThan(&other.Report) }
		if reason == CauseNone || gain <= 0 || candidate.mayBeSlowerThan(holder) || slices.ContainsFunc(candidates, isFaster) {
			continue
		}
		if totalWeight += gain; random.Float64()*totalWeight < gain {
			id, cause = candidate.ID, reason
		}
	}
	return id, cause
}

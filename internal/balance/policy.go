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
	// stolenTolerance is the stolen fraction of a machine's time that moves no role. A hypervisor withholds the CPU for
	// tens of milliseconds at a time, so more delays a role whatever the utilization. Below it, a handover costs more than
	// it gains (journal/measurements/faults-on-small-machines.md). A target is avoided from stolenMargin.
	stolenTolerance, stolenMargin = 0.25, 0.12
	// lateStolenTolerance applies to a holder that is late.
	lateStolenTolerance = 0.15
	// A machine is busy from busyPressure, if the holder waits for it: its threads from busyRunQueueRatio, or its
	// events from busyLoopFraction.
	busyPressure, busyRunQueueRatio, busyLoopFraction = 0.5, 0.25, 0.5
	saturatedPressure                                 = 0.9
	// A move must leave the pressure of its target pressureMargin below that of its source before the move, or
	// busyMargin if that is only busy.
	pressureMargin, busyMargin = 0.1, 0.15
	// The only process of a host causes all of its load if it has maxSoleOwnFraction of the time that is not stolen. A
	// saturated machine's own frames cost it up to maxOwnStolenFraction.
	maxSoleOwnFraction, maxOwnStolenFraction = 0.35, 0.35
	// A role costs its machine up to overheadFactor times its process's CPU time. The rest is interrupts, a tunnel and a
	// hypervisor's work for its frames (journal/measurements/one-core-machines.md). A hub's frames cost maxOverheadCores.
	overheadFactor, maxOverheadCores = 2.5, 0.5
	// From minExcessUtilization on, a late holder's host has slowed down or has other work.
	minExcessUtilization = 0.15
	// Waits for the CPU lengthen a holder's delays by up to this much per unit of Report.RunQueueRatio. That part is left
	// to the rules for the CPU, which ask whether the target has room.
	localDelayPerRunQueueRatio, networkDelayPerRunQueueRatio = 40 * time.Millisecond, 10 * time.Millisecond
	maxExplainingRunQueueRatio                               = 12
	// In an overload, the machine that is idler for a moment is as full a few seconds later. So only a target below
	// maxClearPressure counts then, and only such a target shows that a starved holder is slow for another reason.
	fullPressure, starvedRunQueueRatio = 0.85, 3
	// saturationDelay is the local delay that a saturated CPU explains.
	saturationDelay = 800 * time.Millisecond
	// A role that costs minHeavyCost cores takes the best target. It needs all the room, and few others compete for that.
	minHeavyCost = 0.25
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
	CauseStolen    Cause = "stolen CPU time"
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

// EstimateCost returns the Candidate.Cost of a role that adds processCores to the CPU use of its process. It errs high,
// because a machine that a move saturates cannot clear the backlog of that move.
func EstimateCost(processCores float64) float64 {
	return max(min(overheadFactor*processCores, processCores+maxOverheadCores), 0)
}

// SetLeadershipCosts sets each Cost of the followers of a leader that needs ownCores. All members do the same work apart
// from leading. The median follower measures it, because one may be on a slow host, or forward appends.
func SetLeadershipCosts(followers []Candidate, ownCores float64) {
	cores := make([]float64, len(followers))
	for index := range followers {
		cores[index] = followers[index].OwnCores
	}
	slices.Sort(cores)
	for index := range followers {
		followers[index].Cost = EstimateCost(ownCores - cores[len(cores)/2])
	}
}

// getExpectedPressure returns the pressure of the candidate's machine with the role. An unknown one is full.
func (c *Candidate) getExpectedPressure() float64 {
	if c.Cores == 0 {
		return 1
	}
	return c.getPressure(max(c.Utilization, c.MeanUtilization), c.Cost)
}

// getCurrentPressure returns the pressure of a candidate's machine without the role.
func (r *Report) getCurrentPressure() float64 {
	return r.getPressure(max(r.Utilization, r.MeanUtilization), 0)
}

func (r *Report) getUsualPressure() float64 {
	return r.getPressure(r.Utilization-r.ExcessUtilization, 0)
}

func (r *Report) getExpectedLocalDelay() time.Duration { return max(r.LocalDelay, r.MeanLocalDelay) }

// isOutpacedBy reports whether other is much faster than a process with networkDelay and localDelay.
func isOutpacedBy(other *Report, networkDelay, localDelay time.Duration) bool {
	return networkDelay > 2*other.NetworkDelay+NetworkTolerance || localDelay > 4*other.getExpectedLocalDelay()+localTolerance
}

// scaleByRunQueue returns the delay that the waits of a holder on a busy machine explain.
func (r *Report) scaleByRunQueue(delayPerRatio time.Duration) time.Duration {
	if r.Cores == 0 || r.getPressure(r.Utilization, 0) < busyPressure {
		return 0
	}
	return time.Duration(min(r.RunQueueRatio, maxExplainingRunQueueRatio) * float64(delayPerRatio))
}

func (r *Report) mayBeSlowerThan(other *Report) bool {
	return isOutpacedBy(other, r.NetworkDelay, r.getExpectedLocalDelay())
}

func (r *Report) getExpectedStolenFraction() float64 {
	return max(r.StolenFraction, r.MeanStolenFraction)
}

// hasLessStolenTimeThan reports whether this machine loses much less of its time than stolenFraction.
func (r *Report) hasLessStolenTimeThan(stolenFraction, tolerance float64) bool {
	return stolenFraction > 2*r.getExpectedStolenFraction()+tolerance
}

func (r *Report) mayHaveMoreStolenTimeThan(other *Report) bool {
	return other.hasLessStolenTimeThan(r.getExpectedStolenFraction(), stolenTolerance)
}

// hasShorterRunQueueThan reports whether this machine has idle CPU, while the saturated holder waits far longer for its own
// because of other work.
func (r *Report) hasShorterRunQueueThan(holder *Report) bool {
	return r.Cores > 0 && r.getCurrentPressure() < saturatedPressure &&
		holder.RunQueueRatio > 2*r.RunQueueRatio+1 && EstimateCost(holder.OwnCores) < (1-2*pressureMargin)*holder.Cores
}

// getOtherPressure returns the pressure that the machine would have at utilization without this process.
func (r *Report) getOtherPressure(utilization float64) float64 {
	if r.HasOwnHost && r.StolenFraction < maxOwnStolenFraction && r.OwnCores > maxSoleOwnFraction*(utilization-r.StolenFraction)*r.Cores {
		return 0
	}
	return r.getPressure(utilization, -EstimateCost(r.OwnCores))
}

// hasLessOtherLoadThan reports whether this machine leaves more of its CPU to its process than the holder's does.
func (r *Report) hasLessOtherLoadThan(holder *Report) bool {
	return r.Cores >= holder.Cores && r.getCurrentPressure() < saturatedPressure &&
		r.getOtherPressure(max(r.Utilization, r.MeanUtilization)) < holder.getOtherPressure(holder.Utilization)-pressureMargin
}

// causesMachineLoad reports whether the load of the holder's machine would follow it to an equal one.
func (r *Report) causesMachineLoad() bool {
	return r.Cores > 0 && r.getOtherPressure(r.Utilization) < pressureMargin && !r.isSlowedByHost()
}

func (r *Report) isSlowedByHost() bool {
	return r.IsLate() && r.ExcessUtilization >= minExcessUtilization
}

// IsSaturated reports whether the process waits for a machine without idle CPU.
func (r *Report) IsSaturated() bool {
	cause, _ := r.judgeCPU()
	return cause == CauseSaturated
}

// isStarved reports whether the holder's waits for the CPU can explain any delay.
func (r *Report) isStarved() bool {
	return r.Cores > 0 && r.getPressure(r.Utilization, 0) >= fullPressure && r.RunQueueRatio >= starvedRunQueueRatio
}

// IsOverloaded reports whether the holder is starved, and the machines of at least half of candidates are nearly full too.
func (r *Report) IsOverloaded(candidates []Candidate) bool {
	fullCount := 0
	for index := range candidates {
		if candidates[index].Cores > 0 && candidates[index].getCurrentPressure() >= fullPressure {
			fullCount++
		}
	}
	return r.isStarved() && fullCount > 0 && 2*fullCount >= len(candidates)
}

// judgeCPU returns the cause that the holder's CPU gives for a move, and the highest pressure of a useful target.
func (r *Report) judgeCPU() (cause Cause, maxPressure float64) {
	if r.Cores == 0 || r.RunQueueRatio < busyRunQueueRatio && r.LoopBusyFraction < busyLoopFraction {
		return CauseNone, 0
	}
	if pressure := r.getPressure(r.Utilization, 0); pressure >= saturatedPressure || pressure >= busyPressure && r.isSlowedByHost() {
		// The margin shrinks on a machine that is never idle, because its pressure does not show its excess of work.
		return CauseSaturated, pressure - min(pressureMargin, 2*(1-r.getPressure(r.MeanUtilization, 0)))
	}
	if pressure := r.getPressure(min(r.Utilization, r.MeanUtilization), 0); pressure >= busyPressure {
		return CauseBusy, pressure - busyMargin
	}
	return CauseNone, 0
}

// ChooseTarget returns the ID of a candidate to which holder's role should move, unless the cause is CauseNone.
//
// No cycle of moves exists while the load is constant. No move goes to a process that is slower than the holder, and each
// move for CPU goes to much less stolen time, or to about the same and to less load of other processes.
// The choice is random, weighted by the cube of the CPU that would remain, because many holders see the same reports.
func ChooseTarget(holder *Report, candidates []Candidate, random Random) (id int, cause Cause) {
	cpuCause, maxPressure := holder.judgeCPU()
	isOverloaded := holder.IsOverloaded(candidates)
	totalWeight, chosenGain, tolerance := 0.0, 0.0, stolenTolerance
	if holder.IsLate() {
		tolerance = lateStolenTolerance
	}
	for index := range candidates {
		candidate, reason := candidates[index], cpuCause
		hasClearRoom := candidate.getCurrentPressure() < maxClearPressure
		if isOverloaded && !hasClearRoom {
			continue
		}
		if holder.causesMachineLoad() && candidate.Cores <= holder.Cores {
			reason = CauseNone
			if cpuCause == CauseSaturated {
				candidate.Cost = candidate.Cores
			}
		}
		gain := maxPressure - candidate.getExpectedPressure()
		// The delays of a saturated holder would follow it to a machine that it saturates too.
		localDelay := holder.LocalDelay - holder.scaleByRunQueue(localDelayPerRunQueueRatio)
		if cpuCause == CauseSaturated && candidate.getExpectedPressure() >= saturatedPressure {
			localDelay = min(localDelay, holder.LocalDelay-saturationDelay)
		}
		switch freeFraction := 1 - candidate.getExpectedPressure(); {
		case (hasClearRoom || !holder.isStarved()) &&
			isOutpacedBy(&candidate.Report, holder.NetworkDelay-holder.scaleByRunQueue(networkDelayPerRunQueueRatio), localDelay):
			if reason, gain = CauseSlow, max(freeFraction, minWeight); candidate.mayHaveMoreStolenTimeThan(holder) {
				gain = minWeight
			}
		case candidate.hasLessStolenTimeThan(holder.StolenFraction, tolerance) && freeFraction > 1-saturatedPressure:
			reason, gain = CauseStolen, freeFraction
		case candidate.getExpectedStolenFraction() > holder.StolenFraction+stolenMargin:
			reason = CauseNone
		case reason == CauseSaturated && holder.isSlowedByHost() && candidate.getCurrentPressure() < holder.getUsualPressure() &&
			freeFraction > 1-saturatedPressure:
			gain = freeFraction - (1 - saturatedPressure)
		case reason == CauseSaturated && (candidate.hasShorterRunQueueThan(holder) || candidate.hasLessOtherLoadThan(holder)):
			gain = max(gain, minWeight)
		}
		if reason == CauseNone || gain <= 0 || candidate.mayBeSlowerThan(holder) {
			continue
		}
		if slices.ContainsFunc(candidates, func(other Candidate) bool { return candidate.mayBeSlowerThan(&other.Report) }) {
			gain *= minWeight
		}
		weight := gain * gain * gain
		totalWeight += weight
		isChosen := gain > chosenGain
		if candidate.Cost < minHeavyCost {
			isChosen = random.Float64()*totalWeight < weight
		}
		if isChosen {
			id, cause, chosenGain = candidate.ID, reason, gain
		}
	}
	return id, cause
}

package balance

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
)

const (
	// DelayTolerance is the network delay that never makes a process slow.
	DelayTolerance = 25 * time.Millisecond
	// localDelayTolerance is larger, because a log write runs inside the finality delay, and its duration is noisy.
	localDelayTolerance = 100 * time.Millisecond
	// A machine is busy with less than busyIdlePercent of its CPU idle, and saturated with less than
	// saturatedIdlePercent. A move must leave marginPercent more idle CPU at its target than its source had.
	busyIdlePercent      = 45
	saturatedIdlePercent = 10
	marginPercent        = 15
	// maxCountedCapacity bounds the base of these percentages: with a few idle cores, no thread waits.
	maxCountedCapacity = 4 * actor.Core
)

// Cause is the reason for a move.
type Cause string

// Causes.
const (
	CauseNone      Cause = ""
	CauseSlow      Cause = "slow disk or network"
	CauseBusy      Cause = "busy CPU"
	CausePlacement Cause = "initial placement"
)

func (r *Report) getCapacityShare(percent actor.Millicores) actor.Millicores {
	return min(r.Capacity, maxCountedCapacity) * percent / 100
}

// GetUtilization returns the percentage of the counted CPU that is in use, or 0 if that is unknown.
func (r *Report) GetUtilization() int {
	counted := r.getCapacityShare(100)
	return int(100 * max(counted-r.Idle, 0) / max(counted, 1))
}

func (r *Report) isSaturated() bool { return r.Idle < r.getCapacityShare(saturatedIdlePercent) }

func (r *Report) isOnOtherMachine(other *Report) bool {
	return r.Machine != 0 && other.Machine != 0 && r.Machine != other.Machine
}

// IsSlowRoundTrip reports whether delay is much longer than ordinaryDelay.
func IsSlowRoundTrip(delay, ordinaryDelay time.Duration) bool {
	return delay > 2*ordinaryDelay+DelayTolerance
}

// isOutpacedBy reports whether other is much faster than this process would be with localDelay.
func (r *Report) isOutpacedBy(other *Report, localDelay time.Duration) bool {
	return r.isOnOtherMachine(other) && (IsSlowRoundTrip(r.NetworkDelay, other.NetworkDelay) ||
		localDelay > 4*other.getExpectedLocalDelay()+localDelayTolerance)
}

func (r *Report) isSlowerThan(other *Report) bool { return r.isOutpacedBy(other, r.LocalDelay) }

func (r *Report) mayBeSlowerThan(other *Report) bool {
	return r.isOutpacedBy(other, r.getExpectedLocalDelay())
}

// IsImpairedBeside reports whether this process is slow, or its machine saturated, while other is neither.
func (r *Report) IsImpairedBeside(other *Report) bool {
	isSaturated := r.isOnOtherMachine(other) && r.isSaturated() &&
		other.getExpectedIdle() > other.getCapacityShare(saturatedIdlePercent+marginPercent)
	return (isSaturated || r.isSlowerThan(other)) && !other.mayBeSlowerThan(r)
}

// Candidate is a process that could take a role.
type Candidate struct {
	Report
	// Cost is the CPU that the role would add to the candidate's machine.
	Cost actor.Millicores
}

func (c *Candidate) getRemainingIdle() actor.Millicores { return c.getExpectedIdle() - c.Cost }

// CanKeepRoleOf reports whether the candidate is on another machine, and would have no cause to give the role back.
func (c *Candidate) CanKeepRoleOf(holder *Report) bool {
	return c.isOnOtherMachine(holder) && !c.mayBeSlowerThan(holder) &&
		c.getRemainingIdle() >= c.getCapacityShare(busyIdlePercent)
}

// chooseTarget returns the index of a candidate to which holder's role should move, unless the cause is CauseNone.
//
// No cycle of moves exists while the load is constant. No move goes to a process that is slower than another, and each
// move for CPU raises the lesser idle CPU of its two machines. The choice is random, weighted by the CPU that would
// remain, because many holders see the same reports.
func chooseTarget(holder *Report, candidates []Candidate, random *rand.Rand) (target int, cause Cause) {
	isBusy, totalWeight := holder.Idle < holder.getCapacityShare(busyIdlePercent), 0
	// The margin shrinks on a machine that is never idle, because Idle does not show its excess of work.
	margin := min(holder.getCapacityShare(marginPercent), holder.MeanIdle)
	for index := range candidates {
		candidate := &candidates[index]
		weight, reason := candidate.getRemainingIdle()-holder.Idle-margin, CauseBusy
		if holder.isSlowerThan(&candidate.Report) {
			weight, reason = max(candidate.getRemainingIdle(), 1), CauseSlow
		} else if !isBusy || weight <= 0 || !holder.isOnOtherMachine(&candidate.Report) {
			continue
		}
		isFaster := func(other Candidate) bool { return candidate.mayBeSlowerThan(&other.Report) }
		if candidate.mayBeSlowerThan(holder) || slices.ContainsFunc(candidates, isFaster) {
			continue
		}
		if totalWeight += int(weight); random.IntN(totalWeight) < int(weight) {
			target, cause = index, reason
		}
	}
	return target, cause
}

package congestion

import (
	"math"

	"github.com/fallowmere/hopgate/ir"
)

// Untyped times are in seconds, and rates are in cost per second.
const (
	// A queue is overloaded at startDelay if the estimated wait is startWait, and at maxStartDelay if it has moved while it
	// was lateDelay late. One that stands for maxStartDelay without that has stopped. A limit aims at targetDelay.
	startDelay, startWait, maxStartDelay, lateDelay, targetDelay = 1.2, 1.5, 2.5, 1.0, 0.6
	// A limit ignores the first stallAllowance of a stall that starts at most targetMargin above the target.
	stallAllowance, targetMargin = 1.5, 0.2
	// Besides targetDelay of its own rate, a source may keep shareTime of Arrivals.Share in the queue. That constant part
	// makes the limited sources' rates converge.
	shareTime, shareDecayTime = 0.25, 4.0
	// A source removes an excess in drainTime plus its reach, but keeps minFraction of the capacity.
	drainTime, minFraction = 1.0, 0.4
	// The first samples of a new load understate the capacity, so a limit starts from at least initialFraction of the load.
	initialFraction = 0.7
	// No limit is below minRate. Under a baseline, none is below freeRate, divided by floorBase for each further second of delay.
	freeRate, floorBase, minRate = 1024.0, 8.0, 4.0
	// maxFloorFraction is the highest floor, as a part of a link's rate limit.
	maxFloorFraction = 1.0 / 8
	// Without a queue a limit grows, by probeRate per second after one response time, and ever faster. That time is drainTime
	// plus at most maxProbeDelay: the reach, and probeAgeFraction of the time for which the overload has lasted.
	// The latter does not count below both freeRate and a normal load, from which a limit would take too long to return.
	probeRate, maxProbeDelay, probeAgeFraction = 0.15, 6.0, 0.5
	// A delay that stays constant for plateauTimeout while the limit halves or is at its floor does not depend on the load.
	plateauTimeout = 6.0
	// A queue has moved if its oldest entry arrived minProgress after that of the previous hint.
	minProgress ir.Duration = 10
	// A hint is valid for quietTimeout, and a limit is listed for releaseTimeout after a refusal.
	quietTimeout, releaseTimeout ir.Duration = 1200, 3000
	// A load is normal if a queue has carried normalLoadFraction of it without a delay.
	normalLoadFraction = 0.8
	// A limit ends after limitTimeout plus its reach without a late hint or a refusal, so a relapse meets it at once.
	limitTimeout = 10 * ir.Second
	// A message costs most of its CPU about 10 s after its admission, so a probe would overshoot for that long. A limit of
	// KindCPU stays below maxCPUProbeRatio times the mean rate of meanWindow, until it has had no delay for cpuProbeTimeout.
	maxCPUProbeRatio, cpuProbeTimeout = 1.25, 25 * ir.Second
)

// limiter is a source's state about one queue, while it sends towards that queue or has its hints.
type limiter struct {
	estimator
	// ownHint arrived at hintedAt. Its Delay is 0 once the queue's ledger no longer lists it.
	ownHint  Hint
	hintedAt ir.Time
	// hint is the last argument of addHint, or has a Delay of 0.
	hint    Hint
	addedAt ir.Time
	// receiver is the ledger at the end of a KindLink, once the source has sent over it.
	receiver ir.LedgerID
	// linkCapacity is the cost per second that rateLimit allows, at the mean cost of recentMessages.
	linkCapacity   float64
	rateLimit      uint32
	recentMessages struct {
		count, cost float64
		addedAt     ir.Time
	}
	// baseline is the part of the delay that the load has not caused: the backlog of a stop, or what a limit failed to remove.
	baseline float64
	plateau  plateau
	// timeoutExponent lengthens plateauTimeout after each baseline that proved to be a queue.
	timeoutExponent int
	// share is the moving average of Arrivals.Share, which is too low while a queue drains, and too high after its stall.
	share float64

	// rate is 0 while there is no limit. isFixed marks that of KindRateLimit.
	rate               float64
	isFixed, isAtFloor bool
	debts              debts
	// normalRate is the load at the limit's start if that was normal, so that the capacity has fallen. It is 0 after its return.
	normalRate float64
	// The limit began at startedAt, and the delay was last above the target at lateAt.
	startedAt, lateAt, refusedAt, advancedAt ir.Time
	// starvedSince is the start of the current series of refusals at a rate that another path is likely to beat, or 0.
	starvedSince ir.Time
	// reportedAt is the time at which Table.Advance returned the start of the limit, or 0. refusalCount is that of the limit.
	reportedAt   ir.Time
	refusalCount int
}

// addHint takes a new measurement of the queue or of its receiver.
func (l *limiter) addHint(hint Hint, now ir.Time) {
	delay, last := toSeconds(hint.Delay), l.samples.getLast()
	// The delay of KindCPU jumps with the utilization.
	hasStopped := last.value < lateDelay && hint.Kind != KindCPU &&
		max(toSeconds(now.Sub(last.time)), delay-toSeconds(l.hint.Delay)) >= maxStartDelay
	// Entries that arrived at once, such as the backlog of an earlier stage, say nothing about the load while they leave.
	hasMoved := !hint.IsBlocked && (hint.Queue != l.hint.Queue || l.hint.Delay == 0 ||
		hint.Delay-l.hint.Delay+minProgress <= hint.Time.Sub(l.hint.Time))
	l.share += (float64(hint.Share) - l.share) * (1 - math.Exp(-toSeconds(now.Sub(l.addedAt))/shareDecayTime))
	l.hint, l.addedAt = hint, now
	if hasMoved {
		var excess float64
		if l.rate > 0 {
			excess = max(delay-l.getTarget(), 0)
		}
		l.addSample(delay, excess, now)
	}
	l.updateBaseline(delay, now)
	linkShare := l.divideLinkCapacity()
	if l.rate > 0 {
		l.capacity = min(l.capacity, linkShare)
	}
	switch {
	case l.rate > 0 && !hasMoved && last.value <= l.getTarget()+targetMargin:
		l.adjustRate(max(last.value, delay-stallAllowance), now)
	case l.rate > 0:
		l.adjustRate(delay, now)
	case hasStopped:
		l.baseline = delay
	case hasMoved && l.baseline == 0 && l.admitted.getRate(rateWindow/2, now) > linkShare: // A known capacity needs no estimate.
		l.capacity, l.startedAt, l.normalRate = linkShare, now, 0
		l.adjustRate(delay, now)
	case l.isOverloaded(delay, now):
		l.baseline, l.startedAt, l.normalRate = 0, now, l.admitted.getRate(rateWindow, now)
		if l.getCarriedRate() < normalLoadFraction*l.normalRate {
			l.normalRate = 0
		}
		l.capacity = max(min(l.capacity, l.admitted.getRate(rateWindow, now)), initialFraction*l.admitted.getRate(rateWindow/2, now))
		l.adjustRate(delay, now)
	}
}

// divideLinkCapacity returns a source's max-min fair share of a link with a rate limit that the arrivals exceed, or +Inf.
func (l *limiter) divideLinkCapacity() float64 {
	arrivalRate := float64(l.hint.Rate)
	if l.linkCapacity == 0 || l.hint.Kind != KindLink || arrivalRate <= l.linkCapacity {
		return math.Inf(1)
	}
	return float64(l.hint.Share) / (sharedFraction * arrivalRate) * l.linkCapacity
}

// isOverloaded reports whether the source's load makes the queue late, and not a stall.
func (l *limiter) isOverloaded(delay float64, now ir.Time) bool {
	movingDelay := l.samples.getLast().value - l.baseline
	return delay >= l.baseline+startDelay && l.admitted.getRate(rateWindow, now) > l.share &&
		(movingDelay > targetDelay && l.estimateWait(now) > l.baseline+startWait || movingDelay >= lateDelay && delay >= maxStartDelay)
}

func (l *limiter) getTarget() float64 { return l.baseline + targetDelay }

// updateBaseline undoes a limit that does not reduce the delay, by moving the target above that delay.
func (l *limiter) updateBaseline(delay float64, now ir.Time) {
	isIndependent := l.plateau.addSample(delay, float64(l.hint.Rate), now)
	timeout := math.Ldexp(plateauTimeout+delay, l.timeoutExponent)
	l.plateau.peakLimit = max(l.plateau.peakLimit, l.rate)
	isCut := l.isAtFloor || l.rate < l.plateau.peakLimit/2 && l.plateau.meanDelay > l.getTarget()+plateauBand
	switch {
	case l.rate > 0 && (isIndependent || isCut && toSeconds(now.Sub(l.plateau.startedAt)) > timeout):
		l.baseline, l.plateau = l.plateau.meanDelay, plateau{}
	case l.rate > 0 && l.baseline > 0 && delay > l.baseline+lateDelay: // The higher rate has raised the delay.
		l.baseline, l.timeoutExponent = 0, min(l.timeoutExponent+2, 4)
	default:
		l.baseline = min(l.baseline, delay)
	}
}

// adjustRate sets the rate from a window over all that is in flight, so a long reach causes no oscillation.
func (l *limiter) adjustRate(delay float64, now ir.Time) {
	// A disk's bursts overstate the rate between two samples, so it counts only once, for the end of a slow period.
	if drainRate := l.getDrainRate(); l.normalRate > 0 && delay <= l.getTarget() && drainRate >= l.normalRate {
		l.capacity, l.startedAt, l.normalRate = max(l.capacity, drainRate), l.lateAt, 0
	}
	// A gap in the window does not raise the rate. A disk's bursts would hide the effect until the next queue has formed.
	excess := max(l.admitted.total-l.getServedCost(point{now, delay})-l.capacity*(l.reach+l.getTarget()), 0)
	rate := l.capacity + (shareTime*float64(l.hint.Share)-excess)/(drainTime+l.reach)
	// A probe overshoots by its growth in one response time, so none starts while a queue is above the target.
	floor, isLate := l.getFloor(delay), delay > l.getTarget()
	l.isAtFloor = isLate && rate < floor
	if rate = max(rate, minFraction*l.capacity, floor); isLate || l.rate == 0 {
		l.rate, l.lateAt = rate, now
	} else {
		l.rate = max(l.rate, rate)
	}
}

// getMaxFloor keeps the floor below the known capacity of a link with a rate limit, which several sources would exceed.
func (l *limiter) getMaxFloor() float64 {
	if l.linkCapacity == 0 {
		return freeRate
	}
	return max(maxFloorFraction*l.linkCapacity, minRate)
}

// getFloor returns the least limit. Under a baseline, the capacity has decayed for a delay that the load did not cause.
func (l *limiter) getFloor(delay float64) float64 {
	if l.baseline == 0 {
		return minRate
	}
	return min(getFreeRate(delay-l.baseline), l.getMaxFloor())
}

func getFreeRate(delay float64) float64 { return max(freeRate*math.Pow(floorBase, -delay), minRate) }

func (l *limiter) recordRefusal(now ir.Time) {
	if !l.isFixed && l.rate > getFreeRate(lateDelay) {
		l.starvedSince = 0
	} else if l.starvedSince == 0 || now.Sub(l.refusedAt) > releaseTimeout {
		l.starvedSince = now
	}
	l.refusedAt = now
	l.refusalCount++
}

// getDelay returns the queue's delay, or 0 without a recent hint.
func (l *limiter) getDelay(now ir.Time) ir.Duration {
	if now.Sub(l.hintedAt) > quietTimeout {
		return 0
	}
	return l.ownHint.Delay
}

// advance raises or ends the limit of a queue that is not late, and reports whether the limiter is still needed. hasHint is
// false if the queue is empty.
func (l *limiter) advance(hasHint bool, now ir.Time) (isNeeded bool) {
	if l.isFixed {
		l.debts.repay(l.rate, now)
		return len(l.debts.byClient) > 0 || now.Sub(l.refusedAt) < releaseTimeout
	}
	if !hasHint {
		l.baseline, l.hint.Delay = 0, 0
		if l.addSample(0, 0, now); l.rate > 0 {
			l.adjustRate(0, now)
		}
	}
	switch quietDuration := now.Sub(l.lateAt); {
	case l.rate == 0:
	case min(quietDuration, now.Sub(l.refusedAt)) > limitTimeout+toDuration(l.reach):
		l.rate, l.debts = 0, debts{}
	case quietDuration > quietTimeout:
		probeDelay := l.reach
		if l.rate >= min(l.normalRate, freeRate) {
			probeDelay += probeAgeFraction * toSeconds(l.lateAt.Sub(l.startedAt))
		}
		responseCount := toSeconds(quietDuration) / (drainTime + min(probeDelay, maxProbeDelay))
		l.rate = min(l.rate*math.Exp(probeRate*responseCount*toSeconds(now.Sub(l.advancedAt))), maxRate)
	}
	if l.ownHint.Kind == KindCPU && now.Sub(l.lateAt) < cpuProbeTimeout {
		l.rate = min(l.rate, max(maxCPUProbeRatio*l.getMeanRate(now), l.share, minRate))
	}
	l.advancedAt = now
	return l.estimator.advance(now) || l.rate > 0 || now.Sub(l.hintedAt) < releaseTimeout
}

// updateLinkCapacity follows the link's rate limit and the sizes of the messages. A higher rate limit ends the limit.
func (l *limiter) updateLinkCapacity(load Load, now ir.Time) {
	if l.rateLimit > 0 && (load.RateLimit == 0 || load.RateLimit > l.rateLimit) {
		l.rate, l.debts = 0, debts{}
	}
	if l.rateLimit = load.RateLimit; l.rateLimit == 0 {
		l.linkCapacity = 0
	} else if recent := &l.recentMessages; load.Cost > 0 {
		decay := math.Exp(-toSeconds(max(now.Sub(recent.addedAt), 0)) / toSeconds(rateWindow))
		recent.count = recent.count*decay + load.Cost*float64(l.rateLimit)/load.Capacity
		recent.cost, recent.addedAt = recent.cost*decay+load.Cost, now
		l.linkCapacity = float64(l.rateLimit) * recent.cost / recent.count
	}
}

func (l *limiter) addLoad(client string, load Load, now ir.Time) {
	if !l.isFixed {
		l.receiver = load.Receiver
		l.updateLinkCapacity(load, now)
		l.estimator.addLoad(load, now)
	}
	if l.rate > 0 {
		l.debts.addCost(client, load.Cost, l.rate, now)
	}
}

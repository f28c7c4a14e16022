package congestion

import (
	"math"
	"slices"

	"github.com/fallowmere/hopgate/ir"
)

// Untyped times are in seconds, and rates are in cost per second.
const (
	// A limit aims at targetDelay. A queue counts as late from maxExcess above that.
	targetDelay, maxExcess = 0.3, 0.8
	lateDelay              = targetDelay + maxExcess
	// Besides targetDelay of its own rate, a source may keep shareTime of Arrivals.Share in the queue. That constant part
	// makes the limited sources' rates converge.
	shareTime, shareDecayTime = 0.2, 4.0
	// A source removes an excess in drainTime plus its reach, but keeps minFraction of the rate at which it is served.
	drainTime, minFraction = 1.0, 0.4
	// A stall serves nothing for seconds, and says little about the capacity. That estimate therefore starts at
	// initialFraction of the source's recent peak, and falls by a factor of e per capacityDecayArea: the integral over time
	// of idleExcess plus the delay above the target. A queue that drains raises it to at most maxBurstRatio of its arrivals.
	initialFraction, capacityDecayArea, idleExcess, maxBurstRatio = 0.9, 15.0, 1.0, 1.5
	// No limit is below freeRate, divided by floorBase for each second of delay, or below minRate.
	freeRate, floorBase, minRate = 1024.0, 8.0, 4.0
	// Without a queue a limit grows, by probeRate per second after one response time of at most maxProbeReach, and ever faster.
	probeRate, maxProbeReach = 0.15, 6.0
	// A delay that stays constant for plateauTimeout while the limit halves or is at its floor does not depend on the load.
	plateauTimeout = 6.0
)

const (
	// A limit starts only at a delay that is the highest of onsetWindow. The window grows with the delay, because the bursts of a full disk do.
	onsetWindow ir.Duration = 5000
	// rateWindow is the interval over which rates are measured.
	rateWindow ir.Duration = 3000
	// A hint is valid for quietTimeout. A limit ends after releaseTimeout without a late hint and without a refusal.
	quietTimeout, releaseTimeout ir.Duration = 1200, 3000
	// A queue that has been blocked for blockedTimeout has an outage, which ends its limit.
	blockedTimeout = 12 * ir.Second
	// A queue that is blocked for less than maxBurstInterval works in bursts, and its next one shows the delay.
	maxBurstInterval = 1500
	// The target grows by jitterFactor times the mean zigzag of about jitterSampleCount samples, up to maxJitter.
	jitterFactor, jitterSampleCount, maxJitter = 2, 6, 0.6
	// A message costs most of its CPU about 10 s after its admission, so a probe would overshoot for that long. A limit of
	// KindCPU stays below maxCPUProbeRatio times the mean rate of cpuMeanWindow, and ends only after cpuReleaseTimeout.
	// That bound lets it double only in 45 s, so it lapses after cpuMeanWindow without a delay.
	maxCPUProbeRatio                 = 1.25
	cpuMeanWindow, cpuReleaseTimeout = 30 * ir.Second, 12 * ir.Second
	historyLength                    = 2 * ir.Minute
)

// onset is the delay at which a limit starts, by how much it must have grown, and for how long the queue must have stood.
type onset struct {
	delay, growth float64
	duration      ir.Duration
	// isCommon is set while many ledgers stay late. That proves an overload, which one queue's bursts take long to show.
	isCommon bool
}

var (
	// A false limit costs more than a short queue, because a producer's other messages wait too.
	normalOnset = onset{delay: 1.5, growth: 0.1, duration: 1700}
	// In an overload the longest queue moves, and each late start would let another one fill.
	overloadOnset = onset{delay: lateDelay, growth: 0.1, duration: 450}
	// Around an outage, resends and backlogs form queues, and they yield without a limit.
	outageOnset = onset{delay: 4, growth: 2, duration: 1700}
)

// limiter is a source's state about one queue, from its first hint until it has been quiet for releaseTimeout.
type limiter struct {
	// hint arrived at hintedAt. delays has a point for each recent hint that was not blocked.
	hint     Hint
	hintedAt ir.Time
	delays   series
	// isCPU marks the limiter of KindCPU.
	isCPU bool
	// isListed is set only inside Table.SetHints.
	isListed bool
	// baseline is the part of the delay that a limit has failed to remove.
	baseline float64
	plateau  plateau
	// jitter is the moving average of the delay's zigzag.
	jitter float64
	// timeoutExponent lengthens plateauTimeout after each baseline that proved to be a queue.
	timeoutExponent int
	// share is the moving average of Arrivals.Share, which is too low while a queue drains, and too high after its stall.
	share float64

	admitted admittedHistory
	// capacity is the highest rate at which the queue has served the source, less a decay while it is late, as of adjustedAt.
	capacity   float64
	adjustedAt ir.Time
	// reach is the mean time from an admission to the queue.
	reach float64

	// rate is 0 while there is no limit. isFixed marks that of KindRateLimit.
	rate               float64
	isFixed, isAtFloor bool
	debts              debts
	// lateAt is the time of the last delay near or above the target.
	lateAt, refusedAt, advancedAt ir.Time
	// starvedSince is the start of the current series of refusals at a rate that another path is likely to beat, or 0.
	starvedSince ir.Time
}

// addHint takes a new measurement. One with a Delay of 0 stands for the absence of a hint.
func (l *limiter) addHint(hint Hint, start onset, source *sourceHistory, now ir.Time) {
	delay, previous := toSeconds(hint.Delay), l.hint
	if l.hint = hint; hint.Delay == 0 {
		l.hint.Arrivals, delay = previous.Arrivals, toSeconds(MinDelay)/2
	} else {
		l.share += (float64(hint.Share) - l.share) * (1 - math.Exp(-toSeconds(now.Sub(l.hintedAt))/shareDecayTime))
		l.hintedAt = now
	}
	// A blocked link may have an outage, but a ledger that states its own delay is alive.
	isOverloaded := l.rate == 0 && start.isCommon && (!hint.IsBlocked || hint.Link == 0) && delay >= l.baseline+normalOnset.delay
	if hint.IsBlocked && !isOverloaded {
		if l.rate > 0 && now.Sub(l.delays.getLast().time) > maxBurstInterval {
			l.adjustRate(delay, now)
		}
		return
	}
	if previous.IsBlocked && hint.Delay > 0 {
		// The entries have left in one burst, such as a commit, and waited from the previous delay down to this one.
		delay = max(delay, (delay+toSeconds(previous.Delay))/2)
	}
	l.delays = append(l.delays.getSince(now.Add(-onsetWindow-2*min(hint.Delay, blockedTimeout))), point{now, delay})
	l.jitter += (l.delays.measureZigzag() - l.jitter) / jitterSampleCount
	l.updateBaseline(delay, now)
	if l.rate > 0 { // A single late sample is no reason for a cut.
		l.adjustRate(min(delay, l.delays[max(len(l.delays)-2, 0)].value), now)
	} else if (isOverloaded || l.isGrowing(start)) && l.admitted.getRate(now, rateWindow, now) > l.share {
		l.capacity, l.adjustedAt = initialFraction*source.scaleToPeak(&l.admitted, now), now
		l.adjustRate(delay, now)
	}
}

// getTarget adds the delay's fluctuation, because a shorter queue would run empty between bursts.
func (l *limiter) getTarget() float64 {
	return l.baseline + targetDelay + min(jitterFactor*l.jitter, maxJitter)
}

// updateBaseline undoes a limit that does not reduce the delay, by moving the target above that delay.
func (l *limiter) updateBaseline(delay float64, now ir.Time) {
	isIndependent := l.plateau.addSample(delay, float64(l.hint.Rate), now)
	timeout := math.Ldexp(plateauTimeout+delay, l.timeoutExponent)
	l.plateau.peakLimit = max(l.plateau.peakLimit, l.rate)
	isCut := l.isAtFloor || l.rate < l.plateau.peakLimit/2 && l.plateau.meanDelay > l.getTarget()+plateauBand
	switch {
	case l.rate > 0 && (isIndependent || isCut && toSeconds(now.Sub(l.plateau.startedAt)) > timeout):
		l.baseline, l.plateau = l.plateau.meanDelay, plateau{}
	case l.rate > 0 && l.baseline > 0 && delay > l.getTarget()+maxExcess: // The higher rate has raised the delay.
		l.baseline, l.timeoutExponent = 0, min(l.timeoutExponent+2, 4)
	default:
		l.baseline = min(l.baseline, delay)
	}
}

// isGrowing tells an overload from a stall or an outage, after which the delay starts high and falls.
func (l *limiter) isGrowing(start onset) bool {
	last, earlier := l.delays.getLast(), l.delays[:len(l.delays)-1]
	standing := l.delays
	for index, p := range l.delays {
		if p.value < toSeconds(MinDelay) {
			standing = l.delays[index+1:]
		}
	}
	return last.value >= max(l.getTarget()+maxExcess, l.baseline+start.delay) && last.value >= standing[0].value+start.growth &&
		last.time.Sub(standing[0].time) >= start.duration &&
		earlier.getLast().value >= last.value/2 &&
		!slices.ContainsFunc(earlier, func(p point) bool { return p.value >= last.value })
}

// adjustRate sets the rate from a window. The delay says which of the source's admissions the queue serves now, as an
// acknowledgement would. Everything later is in flight, so a long reach causes no oscillation.
func (l *limiter) adjustRate(delay float64, now ir.Time) {
	getPosition := func(p point) ir.Time { return p.time.Add(-ir.Duration((l.reach + p.value) * float64(ir.Second))) }
	position := getPosition(point{now, delay})
	pastRate := l.admitted.getRate(position, rateWindow, now)
	var served series
	for _, p := range l.delays.getSince(min(now.Add(-rateWindow), l.delays[max(len(l.delays)-2, 0)].time)) {
		served = append(served, point{p.time, -l.admitted.getCostSince(getPosition(p), pastRate)})
	}
	decay := (max(delay-l.getTarget(), 0) + idleExcess) * toSeconds(now.Sub(l.adjustedAt)) / capacityDecayArea
	measuredRate := served.computeSlope()
	l.capacity, l.adjustedAt = max(l.capacity*math.Exp(-decay), min(measuredRate, maxBurstRatio*pastRate)), now
	servedRate := max(l.capacity, measuredRate)
	window := servedRate*(l.reach+l.getTarget()) + shareTime*float64(l.hint.Share)
	// A higher rate cannot fill a gap in what is on its way already. It would only form the next queue.
	inFlight := max(l.admitted.getCostSince(position, pastRate), servedRate*l.reach)
	rate := servedRate + (window-inFlight)/(drainTime+l.reach)
	// A probe overshoots by its growth in one response time, so none starts while a queue is near the target.
	floor, isLate := getFloor(delay-l.baseline), delay > (l.baseline+toSeconds(MinDelay)+l.getTarget())/2
	l.isAtFloor = isLate && rate < floor
	if rate = max(rate, minFraction*servedRate, floor); isLate {
		l.rate, l.lateAt = rate, now
	} else {
		l.rate = max(l.rate, rate)
	}
}

func getFloor(delay float64) float64 { return max(freeRate*math.Pow(floorBase, -delay), minRate) }

func (l *limiter) recordRefusal(now ir.Time) {
	if !l.isFixed && l.rate > getFloor(lateDelay) {
		l.starvedSince = 0
	} else if l.starvedSince == 0 || now.Sub(l.refusedAt) > releaseTimeout {
		l.starvedSince = now
	}
	l.refusedAt = now
}

// advance raises or ends the limit of a queue that is not late, and reports whether the limiter is still needed.
func (l *limiter) advance(now ir.Time) (isNeeded bool) {
	l.admitted.addCost(0, now)
	l.admitted.totals = l.admitted.totals.getSince(now.Add(-historyLength))
	timeout := releaseTimeout
	if l.isCPU {
		timeout = cpuReleaseTimeout
	}
	switch quietDuration := now.Sub(l.lateAt); {
	case l.isFixed:
		l.debts.repay(l.rate, now)
		return len(l.debts.byClient) > 0 || now.Sub(l.refusedAt) < releaseTimeout
	case l.rate == 0:
	case min(quietDuration, now.Sub(l.refusedAt)) > timeout,
		l.hint.IsBlocked && now.Sub(l.hintedAt) <= quietTimeout && l.hint.Delay > blockedTimeout &&
			now.Sub(l.delays.getLast().time) > blockedTimeout:
		l.rate, l.debts = 0, debts{}
	case quietDuration > quietTimeout:
		responseCount := toSeconds(quietDuration) / (drainTime + min(l.reach, maxProbeReach))
		l.rate = min(max(l.rate, getFloor(lateDelay))*math.Exp(probeRate*responseCount*toSeconds(now.Sub(l.advancedAt))), maxRate)
	}
	if l.isCPU && now.Sub(l.lateAt) < cpuMeanWindow {
		l.rate = min(l.rate, max(maxCPUProbeRatio*l.admitted.getRate(now, cpuMeanWindow, now), l.share))
	}
	l.advancedAt = now
	return l.rate > 0 || now.Sub(l.hintedAt) < releaseTimeout
}

func (l *limiter) addLoad(client string, load Load, now ir.Time) {
	l.admitted.addCost(load.Cost, now)
	if load.Cost > 0 {
		recentCost := l.admitted.total - l.admitted.getTotalAt(now.Add(-rateWindow))
		l.reach += (toSeconds(load.Reach) - l.reach) * load.Cost / max(recentCost, load.Cost)
	}
	if l.rate > 0 {
		l.debts.addCost(client, load.Cost, l.rate, now)
	}
}

package congestion

import (
	"math"
	"slices"

	"github.com/fallowmere/hopgate/ir"
)

// Untyped times are in seconds, and rates are in cost per second.
const (
	// A limit starts at a delay of onsetDelay, and aims at targetDelay.
	onsetDelay, targetDelay = 0.8, 0.3
	// Besides targetDelay of its own rate, a source may keep shareTime of Arrivals.Share in the queue. That constant part
	// makes the limited sources' rates converge.
	shareTime, shareDecayTime = 0.2, 4.0
	// A source removes an excess in drainTime plus its reach, but keeps minFraction of the rate at which it is served.
	drainTime, minFraction = 1.5, 0.3
	// No limit is below freeRate, divided by floorBase for each second of delay, or below minRate.
	freeRate, floorBase, minRate = 1024.0, 8.0, 4.0
	// Without a queue a limit grows, by probeRate per second after one response time of at most maxProbeReach, and ever faster.
	probeRate, maxProbeReach = 0.3, 6.0
	// A delay that stays constant for plateauTimeout while the limit is at its floor does not depend on the load.
	plateauTimeout = 6.0
)

const (
	// A limit starts if a delay is the highest of onsetWindow, and the queue has been late for minOnsetDuration.
	minOnsetDuration, onsetWindow ir.Duration = 700, 5000
	// slopeWindow and rateWindow are the intervals over which the delay's slope and the admitted rate are measured.
	slopeWindow, rateWindow ir.Duration = 2000, 3000
	// A hint is valid for quietTimeout. A limit ends after releaseTimeout without a late hint and without a refusal.
	quietTimeout, releaseTimeout ir.Duration = 1200, 3000
	// A queue that has been blocked for blockedTimeout has an outage, which ends its limit.
	blockedTimeout = 5 * ir.Second
	historyLength  = 2 * ir.Minute
)

// limiter is a source's state about one queue, from its first hint until it has been quiet for releaseTimeout.
type limiter struct {
	// hint arrived at hintedAt. delays has a point for each recent hint that was not blocked.
	hint     Hint
	hintedAt ir.Time
	delays   series
	// baseline is the part of the delay that a limit has failed to remove.
	baseline float64
	plateau  plateau
	// timeoutExponent lengthens plateauTimeout after each baseline that proved to be a queue.
	timeoutExponent int
	// share is the recent peak of Arrivals.Share, which is too low while limited sources let the queue drain.
	share float64

	admitted admittedHistory
	// reach is the mean time from an admission to the queue.
	reach float64

	// rate is 0 while there is no limit.
	rate      float64
	isAtFloor bool
	debts     debts
	// lateAt is the time of the last delay above the target.
	lateAt, refusedAt, advancedAt ir.Time
}

func (l *limiter) addHint(hint Hint, now ir.Time) {
	delay, previous := toSeconds(hint.Delay), l.hint
	if previous.IsBlocked && !hint.IsBlocked && now.Sub(l.hintedAt) <= quietTimeout {
		// The entries have left in one burst, such as a commit, and waited from the previous delay down to this one.
		delay = max(delay, (delay+toSeconds(previous.Delay))/2)
	}
	l.share = max(float64(hint.Share), l.share*math.Exp(-toSeconds(now.Sub(l.hintedAt))/shareDecayTime))
	if l.hint, l.hintedAt = hint, now; !hint.IsBlocked {
		l.delays = append(l.delays.getSince(now.Add(-onsetWindow)), point{now, delay})
		l.updateBaseline(delay, now)
	}
	if l.rate > 0 || !hint.IsBlocked && l.isGrowing() && l.admitted.getRate(now, rateWindow, now) > l.share {
		l.adjustRate(delay, now)
	}
}

// updateBaseline undoes a limit that does not reduce the delay, by moving the target above that delay.
func (l *limiter) updateBaseline(delay float64, now ir.Time) {
	isIndependent := l.plateau.addSample(delay, float64(l.hint.Rate), now)
	timeout := math.Ldexp(plateauTimeout+delay, l.timeoutExponent)
	switch {
	case l.rate > 0 && (isIndependent || l.isAtFloor && toSeconds(now.Sub(l.plateau.startedAt)) > timeout):
		l.baseline, l.plateau = l.plateau.meanDelay, plateau{}
	case l.rate > 0 && l.baseline > 0 && delay > l.baseline+onsetDelay: // The higher rate has raised the delay.
		l.baseline, l.timeoutExponent = 0, min(l.timeoutExponent+2, 4)
	default:
		l.baseline = min(l.baseline, delay)
	}
}

// isGrowing tells an overload from a stall or an outage, after which the delay starts high and falls.
func (l *limiter) isGrowing() bool {
	last, earlier := l.delays.getLast(), l.delays[:len(l.delays)-1]
	return last.value >= l.baseline+onsetDelay && last.time.Sub(l.delays[0].time) >= minOnsetDuration &&
		earlier.getLast().value >= last.value/2 &&
		!slices.ContainsFunc(earlier, func(p point) bool { return p.value >= last.value })
}

// adjustRate sets the rate from a window. The delay says which of the source's admissions the queue serves now, as an
// acknowledgement would. Everything later is in flight, so a long reach causes no oscillation.
func (l *limiter) adjustRate(delay float64, now ir.Time) {
	position := now.Add(-ir.Duration((l.reach + delay) * float64(ir.Second)))
	pastRate := l.admitted.getRate(position, rateWindow, now)
	recent := l.delays.getSince(min(now.Add(-slopeWindow), l.delays[max(len(l.delays)-2, 0)].time))
	servedRate := pastRate * max(1-recent.computeSlope(), 0.05)
	window := servedRate*(l.reach+l.baseline+targetDelay) + shareTime*float64(l.hint.Share)
	rate := servedRate + (window-l.admitted.getCostSince(position, pastRate))/(drainTime+l.reach)
	floor, isLate := getFloor(delay-l.baseline), delay > l.baseline+targetDelay
	l.isAtFloor = isLate && rate < floor
	if rate = max(rate, minFraction*servedRate, floor); isLate {
		l.rate, l.lateAt = rate, now
	} else {
		l.rate = max(l.rate, rate)
	}
}

func getFloor(delay float64) float64 { return max(freeRate*math.Pow(floorBase, -delay), minRate) }

// advance raises or ends the limit of a queue that is not late, and reports whether the limiter is still needed.
func (l *limiter) advance(now ir.Time) (isNeeded bool) {
	l.admitted.addCost(0, now)
	l.admitted.totals = l.admitted.totals.getSince(now.Add(-historyLength))
	switch quietDuration := now.Sub(l.lateAt); {
	case l.rate == 0:
	case min(quietDuration, now.Sub(l.refusedAt)) > releaseTimeout,
		l.hint.IsBlocked && now.Sub(l.hintedAt) <= quietTimeout && l.hint.Delay > blockedTimeout &&
			now.Sub(l.delays.getLast().time) > blockedTimeout:
		l.rate, l.debts = 0, debts{}
	case quietDuration > quietTimeout:
		responseCount := toSeconds(quietDuration) / (drainTime + min(l.reach, maxProbeReach))
		l.rate = min(max(l.rate, getFloor(onsetDelay))*math.Exp(probeRate*responseCount*toSeconds(now.Sub(l.advancedAt))), maxRate)
	}
	l.advancedAt = now
	return l.rate > 0 || now.Sub(l.hintedAt) < releaseTimeout
}

func (l *limiter) addLoad(client string, load Load, now ir.Time) {
	l.admitted.addCost(load.Cost, now)
	recentCost := l.admitted.total - l.admitted.getTotalAt(now.Add(-rateWindow))
	l.reach += (toSeconds(load.Reach) - l.reach) * load.Cost / max(recentCost, load.Cost)
	if l.rate > 0 {
		l.debts.addCost(client, load.Cost, l.rate, now)
	}
}

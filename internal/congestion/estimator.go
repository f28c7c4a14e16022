package congestion

import (
	"math"

	"github.com/fallowmere/hopgate/ir"
)

const (
	// rateWindow is the interval over which rates are measured, and within which a queue may make up for a slow period.
	rateWindow ir.Duration = 3000
	// minDrainInterval is the time between a queue's measurements.
	carriedWindow, minDrainInterval ir.Duration = 5000, 500
	// The capacity falls by a factor of e per capacityDecayArea: the integral over time of idleExcess plus the delay above the
	// target. A gap between two samples counts for at most maxDecayInterval, because a stall says nothing about the capacity.
	capacityDecayArea, idleExcess, maxDecayInterval = 15.0, 0.5, 1.0
	meanWindow, maxHistoryLength                    = 20 * ir.Second, 2 * ir.Minute
)

// estimator computes how long a source's messages wait in one queue. The queue's delay says which of the source's
// admissions it serves now, as an acknowledgement would.
type estimator struct {
	admitted admittedHistory
	// reach is the mean time from an admission to the queue, over admissions of about recentCost.
	reach, recentCost float64
	// samples has the delay at each time of the last rateWindow at which the queue moved, and at one earlier time.
	samples series
	// capacity is the highest rate at which the queue has served the source, less a decay.
	capacity float64
}

func newEstimator(now ir.Time) estimator {
	return estimator{admitted: admittedHistory{totals: series{{now, 0}}}, samples: series{{now, 0}}}
}

func (e *estimator) addLoad(load Load, now ir.Time) {
	if e.admitted.addCost(load.Cost, now); load.Cost > 0 {
		e.recentCost += load.Cost
		e.reach += (toSeconds(load.Reach) - e.reach) * load.Cost / e.recentCost
	}
}

// getPosition returns the time of the admission that the queue served at sample.
func (e *estimator) getPosition(sample point) ir.Time {
	return sample.time.Add(-toDuration(e.reach + sample.value))
}

func (e *estimator) getServedCost(sample point) float64 {
	return e.admitted.getTotalAt(e.getPosition(sample))
}

// getArrivedCost returns the cost that has reached the queue.
func (e *estimator) getArrivedCost(now ir.Time) float64 { return e.getServedCost(point{now, 0}) }

// addSample takes the delay of a queue that has moved, and the part of it that shows too high a capacity.
func (e *estimator) addSample(delay, excess float64, now ir.Time) {
	interval := min(toSeconds(now.Sub(e.samples.getLast().time)), maxDecayInterval)
	e.samples = append(e.samples, point{now, delay}).getFrom(now.Add(-rateWindow))
	servedRate := e.getServedRate()
	if servedRate == 0 { // The queue serves other sources, or a previous leader's admissions.
		excess = 0
	}
	e.capacity = max(e.capacity*math.Exp(-(excess+idleExcess)*interval/capacityDecayArea), servedRate)
}

// getServedRate returns the cost per second that the queue has served between the first and the last sample.
func (e *estimator) getServedRate() float64 {
	first, last := e.samples[0], e.samples.getLast()
	return max(e.getServedCost(last)-e.getServedCost(first), 0) / toSeconds(max(last.time.Sub(first.time), rateWindow))
}

// getDrainRate returns the cost per second that the queue has served between the last two samples.
func (e *estimator) getDrainRate() float64 {
	previous, last := e.samples[max(len(e.samples)-2, 0)], e.samples.getLast()
	return (e.getServedCost(last) - e.getServedCost(previous)) / toSeconds(max(last.time.Sub(previous.time), minDrainInterval))
}

// getCarriedRate returns the admitted cost per second in the carriedWindow that ends rateWindow before the queue's position.
func (e *estimator) getCarriedRate() float64 {
	end := e.getPosition(e.samples.getLast()).Add(-rateWindow)
	return (e.admitted.getTotalAt(end) - e.admitted.getTotalAt(end.Add(-carriedWindow))) / toSeconds(carriedWindow)
}

// estimateWait returns the wait of a message that reaches the queue now, if the queue has worked at its capacity since its
// best recent sample. A stall therefore adds nothing, and each second at twice the capacity adds one second. The
// result is 0 if the queue has served nothing of the source.
func (e *estimator) estimateWait(now ir.Time) float64 {
	if e.capacity < minRate {
		return 0
	}
	arrivedCost, wait := e.getArrivedCost(now), math.Inf(1)
	for _, sample := range e.samples.getFrom(now.Add(-rateWindow)) {
		wait = min(wait, (arrivedCost-e.getServedCost(sample))/e.capacity-toSeconds(now.Sub(sample.time)))
	}
	return max(wait, 0)
}

// getMeanRate returns the admitted cost per second of the last meanWindow, or of a shorter record.
func (e *estimator) getMeanRate(now ir.Time) float64 {
	return e.admitted.getRate(min(max(now.Sub(e.admitted.totals[0].time), historyResolution), meanWindow), now)
}

// advance drops the admissions that no rate needs, and reports whether any remain.
func (e *estimator) advance(now ir.Time) (hasAdmissions bool) {
	h := &e.admitted
	h.addCost(0, now)
	h.totals = h.totals.getFrom(max(min(e.getPosition(e.samples[0]).Add(-rateWindow), now.Add(-meanWindow)), now.Add(-maxHistoryLength)))
	e.recentCost = max(h.getRate(rateWindow, now)*toSeconds(rateWindow), 0)
	return h.total != h.totals[0].value
}

package congestion

const (
	// onsetDelay is the delay from which a limit can start, and steadyOnsetDelay that without a rise of the rate.
	onsetDelay, steadyOnsetDelay = 0.25, 0.7
	// A delay that grows by stallSlope or more per second shows that nothing is served.
	stallSlope = 0.93
	// A delay is an overload once it has grown for minGrowthDuration.
	minGrowthDuration = 0.7
	// So is one that does not fall, if there has been one for maxLateFraction of about lateTime, or if the rate
	// is minRateRise times its average over about baseTime.
	lateTime, maxLateFraction = 4.0, 0.36
	baseTime, minRateRise     = 10.0, 1.5
)

// overloadDetector tells an overload, whose delay grows gradually, from a stall such as an election or a slow
// fsync, whose delay jumps and then falls. A limit after a stall would refuse sends for several finality
// delays, although there is room for them.
type overloadDetector struct {
	delay, growthDuration float64
	// peakDelay is the highest delay since it was last below the threshold.
	peakDelay float64
	// lateFraction and baseRate are moving averages, of samples that span duration.
	lateFraction, baseRate, duration float64
}

func (d *overloadDetector) isOftenLate() bool { return d.lateFraction > maxLateFraction }

func (d *overloadDetector) hasRateRisen(rate float64) bool { return rate > minRateRise*d.baseRate }

// addSample reports whether delay is above threshold because of an overload.
func (d *overloadDetector) addSample(delay, threshold, rate, interval float64) bool {
	slope := (delay - d.delay) / interval
	switch {
	case delay < busyDelay:
		d.growthDuration = 0
	case slope < 0:
		d.growthDuration = max(d.growthDuration-interval, 0)
	case slope > 0 && slope < stallSlope:
		d.growthDuration = min(d.growthDuration+interval, minGrowthDuration)
	}
	d.baseRate, d.duration = smooth(d.baseRate, rate, interval, min(baseTime, d.duration)), d.duration+interval
	if !d.hasRateRisen(rate) {
		threshold = max(threshold, steadyOnsetDelay)
	}
	if d.delay = delay; delay <= threshold {
		d.lateFraction, d.peakDelay = smooth(d.lateFraction, 0, interval, lateTime), 0
		return false
	}
	isSustained := d.peakDelay > 0 && (delay >= 0.95*d.peakDelay || slope > 0)
	d.lateFraction = smooth(d.lateFraction, 1, min(interval, minGrowthDuration), lateTime)
	d.peakDelay = max(d.peakDelay, delay)
	return d.growthDuration >= minGrowthDuration || isSustained && (d.isOftenLate() || d.hasRateRisen(rate))
}

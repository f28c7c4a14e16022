package congestion

import (
	"math"
	"slices"

	"github.com/fallowmere/hopgate/ir"
)

// The controller's times are in seconds, and its rates in cost per second. journal/congestion.md has
// the measurements behind the values.
const (
	// A delay that is gone within minResponseTime of a limit's start did not need that limit.
	minResponseTime = 1.5
	// A delay below busyDelay is no queue.
	busyDelay = 0.1
	// A limit that follows a rise of the rate aims at a delay of minTarget. Any other aims at maxTarget, because
	// that delay may come from a machine's other processes, and no limit would remove it. For the same reason the
	// target approaches maxTarget with the time constant targetTime while it is missed, and returns to minTarget
	// while there is no queue.
	minTarget, maxTarget, targetTime = 0.12, 0.5, 20.0
	// releaseDuration is how long a limit stays after it last restricted a source.
	releaseDuration = 3.0
	// smoothingTime and capacityTime are the time constants of the moving averages.
	smoothingTime, capacityTime = 0.75, 1.5
	// A limit aims to remove an excess of delay in minDrainTime plus drainFactor response times. It admits
	// at least minUtilization of the capacity.
	minDrainTime, drainFactor, minUtilization = 0.8, 0.35, 0.55
	// probeGain is a limit's relative growth in the first response time without a queue, or in maxProbeTime.
	probeGain, maxProbeTime = 0.07, 5.0
	// backlogUtilization is the most that a limit admits while a backlog drains.
	backlogUtilization = 0.8
	// A limit that began while a backlog drained ends after maxQuietDuration without a queue.
	maxQuietDuration = 2.0
	// A throughput below minThroughputRatio of the recent average rate is a stall, and not the capacity.
	minThroughputRatio = 0.75
	// MinRate is the lowest Rate of a hint. A source raises a lower one to it.
	MinRate = 20
	// saturation is the fraction of its limit from which a source is assumed to have more to send,
	// for saturationMemory.
	saturation, saturationMemory = 0.8, 1.5
	// hiddenDemand times its peakRate is what such a source is assumed to offer.
	hiddenDemand = 1.3
)

// flow is one source's traffic through a ledger or link.
type flow struct {
	source ir.LedgerID
	// cost has arrived since the last update, and rate is its moving average.
	cost, rate float64
	// deadTime is the time from a send to its arrival, without queueing.
	deadTime float64
	// peakRate is the highest rate since the source last stayed below its limit.
	saturatedUntil, peakRate float64
}

// trend is a delay with the moving average of its derivative.
type trend struct{ value, slope float64 }

func (t *trend) addSample(value, interval float64) {
	slope := min(max((value-t.value)/interval, -2), 2)
	t.value, t.slope = value, smooth(t.slope, slope, interval, smoothingTime)
}

// getServiceRatio returns the queue's departures per arrival.
func (t *trend) getServiceRatio() float64 { return min(max(1-t.slope, 0.4), 2) }

func smooth(average, sample, interval, timeConstant float64) float64 {
	return average + (sample-average)*interval/(interval+timeConstant)
}

type pastLimit struct{ time, limit float64 }

// controller finds the max-min fair rate per source for one ledger or link.
//
// A change of the limit shows only after the sources' finality delays, which are many times the target delay,
// so feedback on the delay alone would oscillate. The controller instead divides the measured capacity among
// the measured demands, and the delay only corrects the result.
type controller struct {
	flows []flow
	// beganInDrain is set if the limit began while a backlog drained. There has been no queue for quietDuration.
	beganInDrain  bool
	quietDuration float64
	// backlog is what an outage has left. It uses capacity, but is no demand.
	backlog flow
	// wait is the delay before admission, and lag the delay after it.
	wait, lag trend
	time      float64
	// limit is 0 while there is none. history has its values during the longest dead time.
	limit, capacity, target float64
	history                 []pastLimit
	// The durations for which there has been a limit, the delay below target, and no source saturated.
	limitDuration, idleDuration, slackDuration float64
	detector                                   overloadDetector
}

// addArrival counts traffic of source, which is 0 if no limit would reach it in time.
func (c *controller) addArrival(source ir.LedgerID, cost, deadTime float64) {
	index, isFound := slices.BinarySearchFunc(c.flows, source, func(f flow, source ir.LedgerID) int {
		return int(f.source) - int(source)
	})
	if !isFound {
		c.flows = slices.Insert(c.flows, index, flow{source: source})
	}
	f := &c.flows[index]
	f.cost += cost
	f.deadTime += (deadTime - f.deadTime) * cost / f.cost
}

// measurement is the delays of one interval.
type measurement struct {
	wait, lag float64
	// isBusy is set if most of the traffic waited, so that the throughput is the capacity.
	isBusy bool
}

// update ends an interval. A limit starts only if the delay is above minOnsetDelay.
func (c *controller) update(interval float64, measured measurement, minOnsetDelay float64) {
	wait, lag := measured.wait, measured.lag
	c.time += interval
	for index := range c.flows {
		f := &c.flows[index]
		f.rate, f.cost = smooth(f.rate, f.cost/interval, interval, min(smoothingTime, c.time-interval)), 0
	}
	c.flows = slices.DeleteFunc(c.flows, func(f flow) bool { return f.rate < 0.01 })
	c.backlog.rate, c.backlog.cost = smooth(c.backlog.rate, c.backlog.cost/interval, interval, smoothingTime), 0
	c.wait.addSample(wait, interval)
	c.lag.addSample(lag, interval)
	delay, throughput := wait+lag, (c.getRate()+c.backlog.rate)*c.lag.getServiceRatio()
	offeredRate := c.getRate() / min(c.wait.getServiceRatio(), 1)
	isOverloaded := c.detector.addSample(delay, minOnsetDelay, offeredRate, interval)
	throughput = max(throughput, minThroughputRatio*c.detector.baseRate)
	c.quietDuration = extendIf(delay < busyDelay, c.quietDuration, interval)
	c.limitDuration = extendIf(c.limit > 0, c.limitDuration, interval)
	c.idleDuration = extendIf(delay < c.target, c.idleDuration, interval)
	if c.limit == 0 {
		if !isOverloaded || len(c.flows) == 0 {
			return
		}
		c.capacity, c.slackDuration, c.idleDuration, c.target = throughput, 0, 0, maxTarget
		c.beganInDrain = c.backlog.rate > c.capacity/50
		if c.detector.hasRateRisen(offeredRate) {
			c.target = minTarget
		}
	}
	if delay > c.target {
		c.target = smooth(c.target, maxTarget, interval, targetTime)
	} else if delay < busyDelay {
		c.target = smooth(c.target, minTarget, interval, targetTime/8)
	}
	demand := c.estimateDemand()
	if throughput > c.capacity && c.limitDuration < 2*capacityTime { // the first estimate may be from a stall
		c.capacity = smooth(c.capacity, throughput, interval, smoothingTime)
	} else if measured.isBusy && delay >= c.target || throughput > c.capacity {
		c.capacity = smooth(c.capacity, throughput, interval, capacityTime)
	}
	c.setLimit(demand.divide(c.capacity * c.getUtilization(delay, demand.responseTime)))
	c.slackDuration = extendIf(demand.saturatedCount == 0 && delay < max(c.target, onsetDelay), c.slackDuration, interval)
	isStallOver := c.quietDuration > maxQuietDuration && c.beganInDrain
	if isStallOver || c.slackDuration > releaseDuration || delay < c.target/2 && c.limitDuration < minResponseTime &&
		!c.detector.isOftenLate() {
		c.limit, c.history = 0, nil
	}
}

// getUtilization returns the fraction of the capacity to admit. Without a queue the capacity is unknown, so
// the limit probes for it, and faster the longer that has no effect.
func (c *controller) getUtilization(delay, responseTime float64) float64 {
	highest := 1.0
	if c.backlog.rate > c.capacity/50 {
		highest, c.idleDuration = backlogUtilization, 0
	} else if idle := c.idleDuration / min(responseTime, maxProbeTime); idle > 0 {
		return math.Exp(min(probeGain*idle*(1+idle/2), 10) * c.getHeadroom(delay))
	}
	return min(max(1-(delay-c.target)/(minDrainTime+drainFactor*responseTime), minUtilization), highest)
}

// getHeadroom falls from 1 at busyDelay to 0 at the target, and scales a probe.
func (c *controller) getHeadroom(delay float64) float64 {
	return min((c.target-delay)/(c.target-busyDelay), 1)
}

func extendIf(condition bool, duration, interval float64) float64 {
	if condition {
		return duration + interval
	}
	return 0
}

func (c *controller) getRate() (rate float64) {
	for _, f := range c.flows {
		rate += f.rate
	}
	return rate
}

func (c *controller) setLimit(limit float64) {
	c.limit = min(max(limit, MinRate), ir.MaxHintRate)
	for len(c.history) > 0 && c.history[0].time < c.time-toSeconds(maxReach) {
		c.history = c.history[1:]
	}
	c.history = append(c.history, pastLimit{time: c.time, limit: c.limit})
}

// findLowestLimit returns the lowest limit of the last duration, or infinity if there was none.
func (c *controller) findLowestLimit(duration float64) float64 {
	lowest := math.Inf(1)
	for index := len(c.history) - 1; index >= 0 && c.history[index].time >= c.time-duration; index-- {
		lowest = min(lowest, c.history[index].limit)
	}
	return lowest
}

// demand is what the sources would send without a limit.
type demand struct {
	// fixedRate obeys no limit. rates is sorted.
	fixedRate      float64
	rates          []float64
	saturatedCount int
	// responseTime is the mean time until a change of the limit shows in the measurements.
	responseTime float64
}

func (c *controller) estimateDemand() (d demand) {
	var totalWeight float64
	for index := range c.flows {
		f := &c.flows[index]
		rate, weight := f.rate/c.wait.getServiceRatio(), f.rate
		if max(rate, f.rate) >= saturation*c.findLowestLimit(f.deadTime+c.wait.value+2*smoothingTime) {
			f.saturatedUntil = c.time + saturationMemory
		}
		switch {
		case f.source == 0:
			d.fixedRate += rate
			continue
		case c.time < f.saturatedUntil:
			f.peakRate = max(f.peakRate, rate)
			d.rates = append(d.rates, hiddenDemand*f.peakRate)
			d.saturatedCount++
		default:
			d.rates, f.peakRate, weight = append(d.rates, rate), rate, weight/16
		}
		d.responseTime += weight * f.deadTime
		totalWeight += weight
	}
	slices.Sort(d.rates)
	d.responseTime = 1 + d.responseTime/max(totalWeight, math.SmallestNonzeroFloat32)
	return d
}

// divide returns the limit at which the sources send total together.
func (d *demand) divide(total float64) float64 {
	remaining, highest := total-d.fixedRate, 0.0
	for index, rate := range d.rates {
		if limit := remaining / float64(len(d.rates)-index); limit <= rate {
			return limit
		}
		remaining, highest = remaining-rate, rate
	}
	return highest + remaining/float64(max(d.saturatedCount, 1))
}

func toSeconds(duration ir.Duration) float64 { return float64(duration) / float64(ir.Second) }

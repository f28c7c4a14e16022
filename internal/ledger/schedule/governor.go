package schedule

import (
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
)

// The p99 overhead is about two intervals plus the waits for a CPU, and the CPU for ticks is inversely proportional to
// the interval. Each further step of the interval therefore costs more latency and frees less CPU, so it needs a
// busier machine. The level is a fixed function of the load, with hysteresis: ledgers that share a machine need no
// coordination to agree on it. journal/adaptive-ticks.md has the measurements.
var levels = [...]struct {
	// percent of the configured interval is the time between ticks.
	percent time.Duration
	// maxPressure is the utilization above which the next level is better.
	maxPressure float64
}{{80, 0.60}, {100, 0.67}, {125, 0.73}, {160, 0.79}, {200, 0.86}, {280, 0.93}, {400, 2}}

const (
	// baseLevel has the configured interval. The level below it needs a known load and traffic.
	baseLevel, maxLevel = 1, len(levels) - 1
	// hysteresis exceeds what one step changes the pressure.
	hysteresis = 0.07
	// The groups' thresholds are spread over thresholdSpread, so that a shared machine's load changes in small steps.
	thresholdSpread = 0.04
	// A longer interval can save no more than the waits for a CPU. It adds at most this percentage of the configured
	// interval per unit of actor.Load.RunQueueRatio, however busy other programs keep the machine.
	percentPerRunQueueRatio = 45
	// Nor does it exceed the configured one by more than delayFactor times the publication delay above ordinaryDelay.
	// The waits of a small network beside other programs are long compared with its work, and still short.
	// A sample counts as at most maxDelay.
	delayFactor, ordinaryDelay, maxDelay = 20, 2500 * time.Microsecond, 50 * time.Millisecond
	// If the network fills a machine, its queues grow. At fullUtilization with short delays, other programs take whatever
	// CPU a longer interval would free, so fullDelayFactor applies.
	fullUtilization, fullDelayFactor = 0.98, 5
	// sampleWeight is the weight of a window in the moving averages.
	sampleWeight = 0.3
	// A load counts without its average, less burstMargin, in its second window, or if the rate of messages has grown by
	// loadStepFactor. So a step of the load gets its level at once, and a busy second without one changes nothing.
	burstMargin, loadStepFactor = 0.08, 1.5
	// minStepRate is the least rate of messages per second from which a step is counted.
	minStepRate = 50
	// The cost of a tick is per batch, and its gain per message. The shortest interval starts at a mean of
	// busyBatchSize messages per transaction that has any, and ends below quietBatchSize.
	busyBatchSize, quietBatchSize = 6, 4

	// A block is late if its Apply starts maxOrdinaryLag after its finality. Late blocks reveal what the load omits,
	// such as a virtual machine's neighbours. They are counted, because a stall, however long, then affects one window.
	maxOrdinaryLag = 8 * time.Millisecond
	// A window has at least windowLength. It counts as at least minSampleCount blocks, so one late block never overloads it.
	windowLength   = time.Second
	minSampleCount = 4
	// A window is overloaded if over 1/overloadedDivisor of its blocks are late, and calm with at most 1/calmDivisor.
	overloadedDivisor, calmDivisor = 3, 6
	// overloadedWindowCount consecutive overloaded windows raise the level by overloadedStepCount.
	overloadedWindowCount, overloadedStepCount = 2, 2

	// The level falls after a hold time in which every window allows that. The hold time doubles whenever that
	// proves wrong within maxHoldTime, so probes of an overloaded machine become rare. A block costs most at its
	// finality, so after a decrease the finality delay passes first.
	minHoldTime     = 3 * time.Second
	maxFailureCount = 6
	maxHoldTime     = minHoldTime << maxFailureCount
)

// window is the blocks and the transactions since startedAt.
type window struct {
	startedAt                time.Duration
	sampleCount, lateCount   int
	messageCount, batchCount int
	publicationCount         int
	totalDelay               time.Duration
}

// observation is the load of a window, or a moving average of several.
type observation struct {
	actor.Load
	// delay is the mean time in seconds from a block's finality to its publication. Without any it is maxDelay.
	delay float64
}

// governor chooses the index in levels.
type governor struct {
	level int
	// thresholdOffset is added to each maxPressure.
	thresholdOffset         float64
	interval, finalityDelay time.Duration

	window window
	// overloadedCount is the number of consecutive overloaded windows at this level.
	overloadedCount int
	// The means are moving averages, and the rates per second. meanLoad.Cores is 0 while the load is unknown.
	meanLoad, lastLoad             observation
	meanMessageRate, meanBatchRate float64

	// calmSince is the last change of the level or the end of the last window that did not allow a lower one.
	calmSince time.Duration
	// loweredAt is the last decrease of the level, or 0 if an increase has followed it.
	loweredAt time.Duration
	// failureCounts has, by level, the number of consecutive decreases to it that have proved wrong.
	failureCounts [len(levels)]int
}

func newGovernor(config Config, now time.Duration) governor {
	return governor{
		level: baseLevel, thresholdOffset: (spreadGroup(config.Group) - 0.5) * thresholdSpread,
		interval: config.Interval, finalityDelay: config.FinalityDelay, window: window{startedAt: now}, calmSince: now + config.FinalityDelay,
	}
}

func (g *governor) addTransaction(messageCount int) {
	g.window.messageCount += messageCount
	g.window.batchCount += min(messageCount, 1)
}

// addLag reports a block that was applied lag after its finality.
func (g *governor) addLag(lag time.Duration) {
	g.window.sampleCount++
	if lag > maxOrdinaryLag {
		g.window.lateCount++
	}
}

func (g *governor) addPublication(delay time.Duration) {
	g.window.publicationCount++
	g.window.totalDelay += min(max(delay, 0), maxDelay)
}

// advance ends the window if it is long enough. Only then does it call getLoad.
func (g *governor) advance(getLoad func() actor.Load, now time.Duration) {
	length := now - g.window.startedAt
	if length < windowLength {
		return
	}
	load, messageRate := observation{getLoad(), maxDelay.Seconds()}, float64(g.window.messageCount)/length.Seconds()
	if g.window.publicationCount > 0 {
		load.delay = g.window.totalDelay.Seconds() / float64(g.window.publicationCount)
	}
	if messageRate > loadStepFactor*max(g.meanMessageRate, minStepRate) {
		g.lastLoad = load
	}
	g.updateMeans(load, messageRate, float64(g.window.batchCount)/length.Seconds())
	g.updateLevel(load, now)
	g.window, g.lastLoad = window{startedAt: now}, load
}

func (g *governor) updateMeans(load observation, messageRate, batchRate float64) {
	mix := func(mean *float64, sample float64) { *mean += sampleWeight * (sample - *mean) }
	mix(&g.meanMessageRate, messageRate)
	mix(&g.meanBatchRate, batchRate)
	if g.meanLoad.Cores == 0 || load.Cores == 0 {
		g.meanLoad = load
	}
	mix(&g.meanLoad.delay, load.delay)
	mix(&g.meanLoad.OwnCores, load.OwnCores)
	mix(&g.meanLoad.Utilization, load.Utilization)
	mix(&g.meanLoad.RunQueueRatio, load.RunQueueRatio)
	mix(&g.meanLoad.LoopBusyFraction, load.LoopBusyFraction)
}

// findLevel returns the level for load, with margin added to its pressures.
func (g *governor) findLevel(load observation, margin float64) int {
	factor := float64(delayFactor)
	if load.Utilization >= fullUtilization {
		factor = fullDelayFactor
	}
	maxPercent := min(float64(levels[0].percent)+percentPerRunQueueRatio*load.RunQueueRatio,
		100+100*factor*max(load.delay-ordinaryDelay.Seconds(), 0)/g.interval.Seconds())
	if margin > 0 {
		maxPercent *= 1 + 2*margin
	}
	// A process that fills its cores by itself waits for its own work, which is in no run queue of the kernel.
	ownPressure := load.LoopBusyFraction
	if load.Cores > 0 {
		ownPressure = max(ownPressure, load.OwnCores/load.Cores)
	}
	for level, current := range levels[:maxLevel] {
		limit := current.maxPressure + g.thresholdOffset - margin
		if ownPressure <= limit && (load.Utilization <= limit || float64(levels[level+1].percent) > maxPercent) {
			return level
		}
	}
	return maxLevel
}

func (g *governor) updateLevel(load observation, now time.Duration) {
	if g.overloadedCount++; overloadedDivisor*g.window.lateCount <= max(g.window.sampleCount, minSampleCount) {
		g.overloadedCount = 0
	}
	neededLevel := min(g.findLevel(g.lastLoad, -burstMargin), g.findLevel(load, -burstMargin))
	// An average that is still falling does not raise the level.
	if min(g.findLevel(g.lastLoad, 0), g.findLevel(load, 0), g.findLevel(g.meanLoad, 0)) > g.level {
		neededLevel = max(neededLevel, g.level+1)
	}
	if g.overloadedCount >= overloadedWindowCount {
		neededLevel = min(max(neededLevel, g.level+overloadedStepCount), maxLevel)
	}
	allowedLevel := max(g.findLevel(g.meanLoad, hysteresis), g.findLevel(load, 0))
	if load.Cores == 0 || g.meanMessageRate <= busyBatchSize*g.meanBatchRate {
		allowedLevel = max(allowedLevel, baseLevel)
	}
	if allowedLevel >= g.level || calmDivisor*g.window.lateCount > g.window.sampleCount {
		g.calmSince = max(g.calmSince, now)
	}
	switch {
	case neededLevel > g.level:
		g.raiseLevel(neededLevel, now)
	case g.level < baseLevel && (load.Cores == 0 || g.meanMessageRate <= quietBatchSize*g.meanBatchRate):
		g.level, g.loweredAt = baseLevel, 0
	case g.level > 0 && now-g.calmSince >= minHoldTime<<g.failureCounts[g.level-1]:
		// It falls half of the distance to allowedLevel, but skips no hold time.
		level := g.level - 1
		for 2*level > g.level+allowedLevel+1 && g.failureCounts[level-1] == 0 {
			level--
		}
		g.level, g.calmSince, g.loweredAt = level, now+g.finalityDelay, now
	}
}

func (g *governor) raiseLevel(level int, now time.Duration) {
	if count := &g.failureCounts[g.level]; g.loweredAt != 0 && now-g.loweredAt < maxHoldTime {
		*count = min(*count+1, maxFailureCount)
	} else if g.loweredAt != 0 {
		*count = 0
	}
	g.level, g.overloadedCount, g.loweredAt, g.calmSince = level, 0, 0, now
}

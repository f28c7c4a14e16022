package schedule

import "time"

const (
	// hysteresis exceeds what one step changes the pressure.
	hysteresis = 0.07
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
	// Each tick adds evidence to the logs, so it also ends at a mean log write of slowWriteTime, and starts only below half
	// of that. Every ledger on a full disk sees this, whereas only one with a short finality delay gets late blocks.
	// A write counts as at most maxWriteTime.
	slowWriteTime, maxWriteTime = 30 * time.Millisecond, 100 * time.Millisecond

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
	// A limit at the sources leaves CPU idle that is not spare. So the level stays while any queue is late, but only for
	// maxCongestedHoldTime, because one slow link would otherwise make every increase anywhere permanent.
	maxCongestedHoldTime = time.Minute
)

// window is the blocks and the transactions since startedAt.
type window struct {
	startedAt                time.Duration
	sampleCount, lateCount   int
	messageCount, batchCount int
	publicationCount         int
	totalDelay               time.Duration
}

// governor decides when the index in levels changes.
type governor struct {
	thresholds
	level         int
	finalityDelay time.Duration
	isCongested   bool

	window window
	// overloadedCount is the number of consecutive overloaded windows at this level.
	overloadedCount int
	// The means are moving averages, and the rates per second. meanLoad.Cores is 0 while the load is unknown.
	meanLoad, lastLoad             observation
	meanMessageRate, meanBatchRate float64
	meanWriteTime                  time.Duration

	// calmSince is the last change of the level or the end of the last window that did not allow a lower one.
	calmSince time.Duration
	// loweredAt is the last decrease of the level, or 0 if an increase has followed it.
	loweredAt time.Duration
	// failureCounts has, by level, the number of consecutive decreases to it that have proved wrong.
	failureCounts [len(levels)]int
}

// newGovernor starts at the level of the current load. A leader that takes over on a busy network would otherwise fill
// a finality delay with the blocks of the configured interval.
func newGovernor(config Config, load Load, now time.Duration) governor {
	g := governor{
		level: baseLevel, thresholds: newThresholds(config),
		finalityDelay: config.FinalityDelay, window: window{startedAt: now}, calmSince: now + config.FinalityDelay,
	}
	g.level = max(g.findLevel(observation{load, maxDelay.Seconds()}, -burstMargin), baseLevel)
	return g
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

func (g *governor) addLogWrite(duration time.Duration) {
	g.meanWriteTime += (min(duration, maxWriteTime) - g.meanWriteTime) / 8
}

// allowsShortestInterval reports whether the level below baseLevel may start or, if it is the current one, continue.
func (g *governor) allowsShortestInterval(load observation) bool {
	batchSize, writeTime := float64(busyBatchSize), slowWriteTime/2
	if g.level < baseLevel {
		batchSize, writeTime = quietBatchSize, slowWriteTime
	}
	return load.Cores > 0 && g.meanMessageRate > batchSize*g.meanBatchRate && g.meanWriteTime < writeTime
}

// advance ends the window if it is long enough. Only then does it call getLoad.
func (g *governor) advance(getLoad func() Load, now time.Duration) {
	length := now - g.window.startedAt
	if length < windowLength {
		return
	}
	load, messageRate := observation{getLoad(), maxDelay.Seconds()}, float64(g.window.messageCount)/length.Seconds()
	if g.window.publicationCount > 0 {
		load.delay = g.window.totalDelay.Seconds() / float64(g.window.publicationCount)
	}
	// The level of a leader without earlier messages is that of its election, when all processes may have been starting.
	if g.meanMessageRate == 0 && g.findLevel(load, 0) <= baseLevel {
		g.level, g.meanLoad, g.calmSince = baseLevel, load, now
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
	g.meanLoad.FollowerCores, g.meanLoad.IsAlone = load.FollowerCores, load.IsAlone
	mix(&g.meanLoad.NetworkShare, load.NetworkShare)
	mix(&g.meanLoad.delay, load.delay)
	mix(&g.meanLoad.OwnCores, load.OwnCores)
	mix(&g.meanLoad.Utilization, load.Utilization)
	mix(&g.meanLoad.MedianUtilization, load.MedianUtilization)
	mix(&g.meanLoad.RunQueueRatio, load.RunQueueRatio)
	mix(&g.meanLoad.LoopBusyFraction, load.LoopBusyFraction)
}

func (g *governor) updateLevel(load observation, now time.Duration) {
	if load.isOfOtherPrograms() && load.Utilization > levels[baseLevel].maxPressure {
		g.window.lateCount = 0
	}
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
	if !g.allowsShortestInterval(load) {
		neededLevel, allowedLevel = max(neededLevel, baseLevel), max(allowedLevel, baseLevel)
	}
	if allowedLevel >= g.level || calmDivisor*g.window.lateCount > g.window.sampleCount {
		g.calmSince = max(g.calmSince, now)
	}
	var congestedHoldTime time.Duration
	if g.isCongested {
		congestedHoldTime = maxCongestedHoldTime
	}
	switch {
	case neededLevel > g.level:
		g.raiseLevel(neededLevel, now)
	case g.level > 0 && now-g.calmSince >= max(minHoldTime<<g.failureCounts[g.level-1], congestedHoldTime):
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

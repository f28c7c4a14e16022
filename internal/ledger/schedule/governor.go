package schedule

import "time"

// A machine without spare CPU delivers sooner with fewer blocks. Its leaders keep applying blocks late,
// whereas a stall, however long, affects one window of samples. So the governor counts late blocks.
const (
	// maxLevel is the largest number of times that the interval is doubled.
	maxLevel = 2
	// A block is late if its Apply starts maxOrdinaryLag after its finality.
	maxOrdinaryLag = 8 * time.Millisecond
	// A window of samples has at least this length and this count.
	windowLength   = time.Second
	minSampleCount = 6
	// A window is overloaded if over 1/overloadedDivisor of its blocks are late, and calm with at most 1/calmDivisor.
	overloadedDivisor, calmDivisor = 3, 8
	// overloadedWindowCount consecutive overloaded windows double the interval.
	overloadedWindowCount = 2
	// The interval is halved after a hold time in which every window is calm. The hold time doubles
	// whenever that proves wrong within maxHoldTime, so probes of an overloaded machine become rare.
	minHoldTime = 4 * time.Second
	maxHoldTime = 256 * time.Second
)

// governor chooses how many times the interval is doubled. Doubling keeps the ticks on the shared grid.
type governor struct {
	level int

	windowStartedAt        time.Duration
	sampleCount, lateCount int
	// overloadedCount is the number of consecutive overloaded windows at this level.
	overloadedCount int

	// calmSince is the last change of the level or the end of the last window with too many late blocks.
	calmSince time.Duration
	// loweredAt is the last decrease of the level, or 0 if an increase has followed it.
	loweredAt time.Duration
	holdTime  time.Duration
}

func (g *governor) addSample(lag, now time.Duration) {
	if g.sampleCount == 0 {
		g.windowStartedAt = now
	}
	g.sampleCount++
	if lag > maxOrdinaryLag {
		g.lateCount++
	}
	if g.sampleCount >= minSampleCount && now >= g.windowStartedAt+windowLength {
		g.finishWindow(now)
		g.sampleCount, g.lateCount = 0, 0
	}
}

func (g *governor) finishWindow(now time.Duration) {
	isLate := overloadedDivisor*g.lateCount > g.sampleCount
	if g.overloadedCount++; !isLate {
		g.overloadedCount = 0
	}
	if calmDivisor*g.lateCount > g.sampleCount {
		g.calmSince = now
	}
	switch {
	case g.overloadedCount >= overloadedWindowCount && g.level < maxLevel:
		if g.loweredAt != 0 && now-g.loweredAt < maxHoldTime {
			g.holdTime = min(2*g.holdTime, maxHoldTime)
		} else if g.loweredAt != 0 || g.holdTime == 0 {
			g.holdTime = minHoldTime
		}
		g.level, g.overloadedCount, g.loweredAt = g.level+1, 0, 0
	case g.level > 0 && now-g.calmSince >= g.holdTime:
		g.level, g.calmSince, g.loweredAt = g.level-1, now, now
	}
}

package consensus

import "time"

const (
	// minGrowthDuration of growth by the busy rate, with no gap above maxSteadyGap, makes the log steady.
	minGrowthDuration = 2 * RateWindow
	// MinSteadyDuration is how long that takes after a stall, which announces more of them.
	MinSteadyDuration = 10 * time.Second
	maxSteadyGap      = 330 * time.Millisecond
	// MaxBusyGap is the longest gap that a busy leader plans between its appends.
	MaxBusyGap = maxSteadyGap - 20*time.Millisecond
	// RateWindow is each period that must have that rate, because a burst, which may stall the leader, can give it to the mean.
	RateWindow = 2 * time.Second
)

// logGrowth measures the appends.
type logGrowth struct {
	// startedAt is the end of the last gap, or of the last window below the busy rate.
	startedAt, lastAt, windowStartedAt time.Duration
	windowByteCount                    int
	// unsteadyUntil is MinSteadyDuration after the last stall.
	unsteadyUntil time.Duration
	// isNearlyBusy is set if the last window had half of the busy rate, so that a growing load finds the gaps short.
	isNearlyBusy bool
	// isHeavy is set from a window with the busy rate until one without half of it.
	isHeavy bool
}

func (g *logGrowth) recordAppend(byteCount, busyRate int, now time.Duration) {
	// The gaps before a load, and those between its first long entries, are no stalls.
	if now-g.lastAt > maxSteadyGap && g.isNearlyBusy && (g.lastAt-g.startedAt >= RateWindow || g.lastAt < g.unsteadyUntil) {
		g.unsteadyUntil = max(g.unsteadyUntil, min(now, g.lastAt+RateWindow)+MinSteadyDuration)
	}
	if window := now - g.windowStartedAt; window >= RateWindow {
		rate := float64(g.windowByteCount) / window.Seconds()
		g.isHeavy = rate >= float64(busyRate) || g.isHeavy && 2*rate >= float64(busyRate)
		if g.isNearlyBusy = 2*rate >= float64(busyRate); rate < float64(busyRate) {
			g.startedAt = now
		}
		g.windowStartedAt, g.windowByteCount = now, 0
	}
	if now-g.lastAt > maxSteadyGap {
		g.startedAt = now
	}
	g.lastAt, g.windowByteCount = now, g.windowByteCount+byteCount
}

// IsLogSteady reports whether the log has grown without pauses, so that a stall of the leader is unlikely.
func (n *Node) IsLogSteady() bool {
	g, now := &n.growth, n.env.Elapsed()
	return now-g.lastAt <= maxSteadyGap && now-g.startedAt >= minGrowthDuration && now >= g.unsteadyUntil
}

// IsNearlyBusy reports whether the log has lately grown by half of the busy rate.
func (n *Node) IsNearlyBusy() bool { return n.growth.isNearlyBusy }

// GetTimeSinceAppend returns the age of the last append under the current leader.
func (n *Node) GetTimeSinceAppend() time.Duration { return n.env.Elapsed() - n.growth.lastAt }

// RecordStall counts a stall of this process like one of the leader.
func (n *Node) RecordStall() { n.growth.unsteadyUntil = n.env.Elapsed() + MinSteadyDuration }

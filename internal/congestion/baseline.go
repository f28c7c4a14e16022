package congestion

import "github.com/fallowmere/hopgate/ir"

// baselineWindow is the least time for which a baseline remembers its minimum.
const baselineWindow = 30 * ir.Second

// baseline is the recent minimum of a delay. That part comes from distance, slow disks or clock skew, and
// no limit would remove it.
type baseline struct {
	current, previous ir.Duration
	windowEnd         ir.Time
}

// addSample returns the part of delay that is spent in queues.
func (b *baseline) addSample(delay ir.Duration, now ir.Time) ir.Duration {
	switch {
	case b.windowEnd == 0:
		*b = baseline{current: delay, previous: delay, windowEnd: now.Add(baselineWindow)}
	case now >= b.windowEnd:
		*b = baseline{current: delay, previous: b.current, windowEnd: now.Add(baselineWindow)}
	}
	b.current = min(b.current, delay)
	return delay - min(b.current, b.previous)
}

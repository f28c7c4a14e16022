package block

import "github.com/fallowmere/hopgate/ir"

// timerInterval is the granularity of the groups' timers.
const timerInterval ir.Duration = 250

// ScheduleAt returns the time for a group's timer that must not fire before t.
func (c *Context) ScheduleAt(t ir.Time) ir.Time { return RoundUp(t, timerInterval, c.GetPhase()) }

// RoundUp returns the first time at or after t that is phase past a multiple of interval. Timers
// that are rounded alike share a block, and their packets share a checkpoint's signatures.
func RoundUp(t ir.Time, interval, phase ir.Duration) ir.Time {
	return t.Add((phase%interval - ir.Duration(t)%interval + interval) % interval)
}

// GetPhase spreads different ledgers' timers over time.
func (c *Context) GetPhase() ir.Duration { return ir.Duration(c.LedgerID) * 797 }

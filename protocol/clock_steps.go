package protocol

import "github.com/fallowmere/hopgate/ir"

// ClockSteps summarizes the forward steps of block time, such as those that an operator accepts.
type ClockSteps struct {
	// Total is the size of the last step, and of the earlier ones that a challenge window may span with it.
	Total ir.Duration
	// LastAt is the time of the first block after the last step.
	LastAt ir.Time
	// From rules version 5, Recent is the part of Total that is from the block at RecentSince or a later one.
	Recent      ir.Duration `json:",omitempty"`
	RecentSince ir.Time     `json:",omitempty"`
}

// AdjustStart returns a block time from which an interval that began at start lasts at least its length in
// true time. The result is start unless a step came later.
func (s ClockSteps) AdjustStart(start ir.Time) ir.Time {
	return max(start, min(start.Add(s.Total), s.LastAt))
}

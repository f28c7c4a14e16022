package protocol

import "github.com/fallowmere/hopgate/ir"

// ClockSteps summarizes the forward steps of block time, such as those that an operator accepts.
type ClockSteps struct {
	// Total is the size of the last step, and of the earlier ones that a challenge window may span with it.
	Total ir.Duration
	// LastAt is the time of the first block after the last step.
	LastAt ir.Time
	// From rules version 5, Earlier has those earlier steps, apart from small ones that were merged into Total.
	// It is immutable.
	Earlier *ClockSteps `json:",omitempty"`
}

// AdjustStart returns a block time from which an interval that began at start lasts at least its length in
// true time. The result is start unless a step came later.
func (s ClockSteps) AdjustStart(start ir.Time) ir.Time {
	if s.Earlier != nil && start < s.Earlier.LastAt {
		start = s.Earlier.AdjustStart(start)
	}
	return max(start, min(start.Add(s.Total), s.LastAt))
}

// Package pacing finds the rate at which a backlog can drain without delaying other traffic. Sources use it for their
// resends (journal/decisions/backlog-pacing.md).
//
// A source's replicas compute the rate alike, so it uses integers, and its constants are part of the rules.
package pacing

import "github.com/fallowmere/hopgate/ir"

const (
	// AdjustmentInterval is the least time between two changes of a Rate.
	AdjustmentInterval ir.Duration = 250
	// signalDelay is the time in which a change of a ledger's load reaches the leader of any other.
	signalDelay = ir.Second
	// A rate grows slowGrowthDivisor times more slowly near the capacity: while a ledger is busy, and for
	// slowGrowthDelayCount feedback delays after a queue that no busy ledger has followed.
	slowGrowthDivisor, slowGrowthDelayCount = 6, 6
	// reductionPercent of a rate remains after each feedback delay with a queue.
	reductionPercent = 75
	// growthPercent of a rate is added per feedback delay, which compounds to about a doubling.
	growthPercent = 75
)

// Limits is the parameters of a Rate. Its rates are per second.
type Limits struct {
	Initial, Min, Max int64
	// FeedbackDelay is the time from a change of the rate until the load shows its effect.
	FeedbackDelay ir.Duration
}

// GetFeedbackDelay returns the Limits.FeedbackDelay for a ledger with finalityDelay that the traffic reaches after lead.
// A ledger replicates and verifies a batch long before a late finality, and its load shows that.
func GetFeedbackDelay(lead, finalityDelay ir.Duration) ir.Duration {
	return lead + min(finalityDelay, ir.Second) + signalDelay
}

// Rate is the rate of one backlog. The zero value starts at its first Adjust without a queue: an earlier queue is no
// evidence against it. The names of its fields are a disk format.
type Rate struct {
	PerSecond int64
	// UsedCount is the number of units that the caller has used since AdjustedAt.
	UsedCount  int64 `json:",omitempty"`
	AdjustedAt ir.Time
	// QueuedAt is the time of the last adjustment with a queue, and ReducedAt that of the last reduction.
	QueuedAt, ReducedAt ir.Time `json:",omitempty"`
}

// Adjust applies load, and returns the units per second that the caller may use from now on.
func (r *Rate) Adjust(load ir.Load, now ir.Time, limits Limits) int64 {
	elapsed := now.Sub(r.AdjustedAt)
	if load == ir.LoadBusy && elapsed >= AdjustmentInterval { // The end of this signal shows when the capacity is free again.
		r.QueuedAt = 0
	}
	switch {
	case r.PerSecond == 0:
		if load != ir.LoadQueued {
			r.PerSecond = limits.Initial
		}
	case elapsed < AdjustmentInterval:
		return r.getAllowance(limits)
	case load == ir.LoadQueued:
		if r.QueuedAt = now; r.ReducedAt == 0 || now.Sub(r.ReducedAt) >= limits.FeedbackDelay {
			r.PerSecond, r.ReducedAt = max(r.PerSecond*reductionPercent/100, limits.Min), now
		}
	case 2*r.UsedCount*int64(ir.Second)/int64(elapsed) >= r.getAllowance(limits): // An unused rate is untested.
		period := limits.FeedbackDelay
		if load == ir.LoadBusy || r.QueuedAt != 0 && now.Sub(r.QueuedAt) < slowGrowthDelayCount*limits.FeedbackDelay {
			period *= slowGrowthDivisor
		}
		growth := r.PerSecond * growthPercent / 100 * int64(min(elapsed, limits.FeedbackDelay)) / int64(period)
		r.PerSecond = min(r.PerSecond+max(growth, 1), limits.Max)
	}
	r.UsedCount, r.AdjustedAt = 0, now
	return r.getAllowance(limits)
}

// getAllowance leaves half of the rate to a queue, so that it ends before the rate has fallen far below the capacity.
func (r *Rate) getAllowance(limits Limits) int64 {
	if r.QueuedAt == r.AdjustedAt {
		return max(r.PerSecond/2, limits.Min)
	}
	return max(r.PerSecond, limits.Min)
}

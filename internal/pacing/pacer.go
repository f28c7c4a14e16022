package pacing

import "time"

// A sublink may send this much of its rate at once. New batches get enough to recover from a leader change.
const freshBurst, backlogBurst = 500 * time.Millisecond, 20 * time.Millisecond

// Pacer keeps one sublink's submissions within its allowance. The zero value has no limit.
type Pacer struct {
	Allowance
	fresh, backlog debt
}

// debt is the cost that a rate has not paid for yet.
type debt struct {
	cost      float64
	updatedAt time.Duration
}

// Acquire charges a batch with a body of size bytes and returns 0, or returns how long the batch must wait
// at the current allowance. A batch of any size passes, and is paid for afterwards.
func (p *Pacer) Acquire(size int, isBacklog bool, now time.Duration) (wait time.Duration) {
	owed, rate, burst := &p.fresh, float64(p.Rate), freshBurst
	if isBacklog {
		owed, rate, burst = &p.backlog, float64(p.BacklogRate), backlogBurst
	}
	if rate == 0 {
		return 0
	}
	owed.cost, owed.updatedAt = max(owed.cost-rate*(now-owed.updatedAt).Seconds(), 0), now
	if wait = time.Duration(owed.cost/rate*float64(time.Second)) - burst; wait > 0 {
		return wait + backlogBurst/2 // lets several batches share one timer and one socket write
	}
	owed.cost += GetCost(1, size)
	return 0
}

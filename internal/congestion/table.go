package congestion

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/fallowmere/hopgate/ir"
)

const (
	// MaxReach is the longest time to a queue at which a limit still has a timely effect. A challenge window exceeds it.
	MaxReach = 30 * ir.Second
	// minCauseFraction is the part of an apply delay from which the commit delay explains it.
	minCauseFraction = 7.0 / 8
	// rateLimitFraction leaves a part of a link's rate_limit to acknowledgements and resends.
	rateLimitFraction = 15.0 / 16
)

// starvationTimeouts is by limiter.isFixed. A limit after a delay is low for a few seconds at the start of any overload.
var starvationTimeouts = map[bool]ir.Duration{true: ir.Second, false: 8 * ir.Second}

// Load is what a transaction adds to a queue.
type Load struct {
	Queue
	// Cost is a sum of GetCost, or with KindRateLimit a count of messages.
	Cost float64
	// Reach is the time from the admission to the queue.
	Reach ir.Duration
	// Receiver is the ledger at the end of the link, with KindLink.
	Receiver ir.LedgerID
	// RateLimit is the link's, with KindRateLimit and KindLink.
	RateLimit uint32
	// Capacity is set with KindLink if the link has a rate limit, which allows this cost per second of such messages.
	Capacity float64
}

// Refusal says why a transaction must wait.
type Refusal struct {
	Queue
	Delay, RetryAfter ir.Duration
	// Rate is the client's part of the limit, and Cost the transaction's.
	Rate, Cost float64
}

// Status is what a source knows of a queue that is late or limited.
type Status struct {
	Queue
	Delay ir.Duration
	// Rate is the source's limit, or 0 if it has refused nothing for the queue in the last seconds.
	Rate float64
	// IsStarving is set if the source has refused for some seconds at a rate limit, or at a rate of a few messages.
	IsStarving bool
}

// Change is the start or the end of a limit.
type Change struct {
	Queue
	Delay ir.Duration
	// Rate is 0 at the end, and Duration and RefusalCount are set only then.
	Rate         float64
	Duration     ir.Duration
	RefusalCount int
}

// Table is a leader's limits. The zero value has none.
type Table struct {
	limiters map[Queue]*limiter
	// hinted has the limiters of each ledger's last hints.
	hinted map[ir.LedgerID][]*limiter
	// now is the time of the last Advance.
	now ir.Time
}

func (t *Table) openLimiter(queue Queue, now ir.Time) *limiter {
	l := t.limiters[queue]
	if l == nil {
		if t.limiters == nil {
			t.limiters, t.hinted = map[Queue]*limiter{}, map[ir.LedgerID][]*limiter{}
		}
		l = &limiter{estimator: newEstimator(now)}
		t.limiters[queue] = l
	}
	return l
}

// CopyRateLimits returns a table with only the debts that t has at rate limits.
func (t *Table) CopyRateLimits() (copied Table) {
	for queue, l := range t.limiters {
		if l.isFixed {
			c := copied.openLimiter(queue, l.debts.repaidAt)
			c.isFixed, c.rate, c.debts = true, l.rate, debts{maps.Clone(l.debts.byClient), l.debts.repaidAt}
		}
	}
	return copied
}

// SetHints adapts the limits to hints, which are all late queues of ledger. It ignores a repeated measurement.
func (t *Table) SetHints(ledger ir.LedgerID, hints []Hint, now ir.Time) {
	var listed, changed []*limiter
	hasLedgerHint := false
	for _, hint := range hints {
		l := t.openLimiter(hint.Queue, now)
		if listed = append(listed, l); l.ownHint.Time != hint.Time {
			l.ownHint, l.hintedAt, changed = hint, now, append(changed, l)
			hasLedgerHint = hasLedgerHint || hint.Link == 0
		}
	}
	for _, l := range t.hinted[ledger] {
		if !slices.Contains(listed, l) {
			l.ownHint.Delay = 0
		}
	}
	if delete(t.hinted, ledger); len(listed) > 0 {
		t.hinted[ledger] = listed
	}
	if hasLedgerHint {
		for _, l := range t.limiters {
			if l.receiver == ledger {
				changed = append(changed, l)
			}
		}
	}
	for _, l := range changed {
		if latest := t.findLatest(l, now); latest != nil && latest.ownHint != l.hint {
			l.addHint(latest.ownHint, now)
		}
	}
}

// findLatest returns the limiter with the longest delay among l and its receiver's, or nil if none is late. A link waits
// while its receiver is full, so their backlog is one queue, which moves between the two.
func (t *Table) findLatest(l *limiter, now ir.Time) (latest *limiter) {
	var longest ir.Duration
	if longest = l.getDelay(now); longest > 0 {
		latest = l
	}
	for _, other := range t.hinted[l.receiver] {
		if delay := other.getDelay(now); delay > longest && (other.ownHint.Kind == KindCommit || other.ownHint.Kind == KindApply) {
			latest, longest = other, delay
		}
	}
	return latest
}

// Advance must be called a few times per second. It returns the limits that have started or ended since the last call.
func (t *Table) Advance(now ir.Time) (changes []Change) {
	t.now = now
	maps.DeleteFunc(t.limiters, func(queue Queue, l *limiter) bool {
		isNeeded := l.advance(t.findLatest(l, now) != nil, now)
		if !l.isFixed && l.rate > 0 && l.reportedAt == 0 {
			changes, l.reportedAt = append(changes, Change{Queue: queue, Delay: l.hint.Delay, Rate: l.rate}), now
		} else if l.rate == 0 && l.reportedAt != 0 {
			changes = append(changes, Change{Queue: queue, Duration: now.Sub(l.reportedAt), RefusalCount: l.refusalCount})
			l.reportedAt, l.refusalCount = 0, 0
		}
		return !isNeeded
	})
	slices.SortFunc(changes, func(a, b Change) int { return compareQueues(a.Queue, b.Queue) })
	return changes
}

func compareQueues(a, b Queue) int {
	return cmp.Or(cmp.Compare(a.Ledger, b.Ledger), cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Link, b.Link))
}

// GetDelay returns the delay of queue, or 0 without a recent hint.
func (t *Table) GetDelay(queue Queue) ir.Duration {
	if l := t.limiters[queue]; l != nil {
		return l.getDelay(t.now)
	}
	return 0
}

// findCause returns the queue to name for the delay of queue. A block is applied after its commit, so a late commit
// makes the ledger's apply queue as late.
func (t *Table) findCause(queue Queue) Queue {
	if latest := t.findLatest(t.limiters[queue], t.now); latest != nil {
		queue = latest.ownHint.Queue
	}
	commit := Queue{Kind: KindCommit, Ledger: queue.Ledger}
	if delay := t.GetDelay(commit); queue.Kind == KindApply && delay > 0 && float64(delay) >= minCauseFraction*float64(t.GetDelay(queue)) {
		return commit
	}
	return queue
}

// openLoadLimiter returns the limiter that applies to load.
func (t *Table) openLoadLimiter(load Load, now ir.Time) *limiter {
	l := t.openLimiter(load.Queue, now)
	if load.Kind == KindRateLimit {
		l.isFixed, l.rate = true, rateLimitFraction*float64(load.RateLimit)
	}
	return l
}

// Check returns the longest wait of client for any of loads, or nil.
func (t *Table) Check(client string, loads []Load, now ir.Time) (refusal *Refusal) {
	for _, load := range loads {
		l := t.openLoadLimiter(load, now)
		if l.rate == 0 {
			continue
		}
		wait, rate := l.debts.getWait(client, l.rate, now)
		if wait == 0 {
			continue
		}
		l.recordRefusal(now)
		if retryAfter := ir.Duration(math.Ceil(wait * float64(ir.Second))); refusal == nil || retryAfter > refusal.RetryAfter {
			cause := t.findCause(load.Queue)
			refusal = &Refusal{Queue: cause, Delay: t.GetDelay(cause), RetryAfter: retryAfter, Rate: rate, Cost: load.Cost}
		}
	}
	return refusal
}

// Charge counts the loads of an admitted transaction of client, and reports whether any of them has a limit. A negative
// Cost corrects an earlier one.
func (t *Table) Charge(client string, loads []Load, now ir.Time) (isLimited bool) {
	for _, load := range loads {
		l := t.openLoadLimiter(load, now)
		l.addLoad(client, load, now)
		isLimited = isLimited || l.rate > 0
	}
	return isLimited
}

// RecordResends counts loads in the estimates of their queues, so that a queue that serves them does not seem to have lost
// that capacity. They are no client's debt, because their own pace yields to a queue first. Only a leader's table records them.
func (t *Table) RecordResends(loads []Load, now ir.Time) {
	for _, load := range loads {
		if load.Kind != KindRateLimit && now.Sub(t.now) <= releaseTimeout {
			l := t.openLimiter(load.Queue, now)
			l.receiver = load.Receiver
			l.estimator.addLoad(load, now)
		}
	}
}

// ListQueues returns the queues for which the source refuses transactions, and those that are late enough for a limit.
// The table of a former leader has none.
func (t *Table) ListQueues(now ir.Time) (statuses []Status) {
	if now.Sub(t.now) > releaseTimeout {
		return nil
	}
	for queue, l := range t.limiters {
		status := Status{Delay: l.getDelay(t.now)}
		if t.now.Sub(l.refusedAt) < releaseTimeout {
			status.Rate = l.rate
			status.IsStarving = l.starvedSince != 0 && l.refusedAt.Sub(l.starvedSince) >= starvationTimeouts[l.isFixed]
		}
		if status.Rate > 0 || toSeconds(status.Delay) >= lateDelay {
			status.Queue = t.findCause(queue)
			status.Delay = max(status.Delay, t.GetDelay(status.Queue))
			statuses = append(statuses, status)
		}
	}
	slices.SortFunc(statuses, func(a, b Status) int { return compareQueues(a.Queue, b.Queue) })
	return mergeEqualQueues(statuses)
}

// mergeEqualQueues combines the neighbours in statuses that findCause has given the same name.
func mergeEqualQueues(statuses []Status) (merged []Status) {
	for _, status := range statuses {
		if len(merged) == 0 || merged[len(merged)-1].Queue != status.Queue {
			merged = append(merged, status)
			continue
		}
		last := &merged[len(merged)-1]
		last.Delay, last.IsStarving = max(last.Delay, status.Delay), last.IsStarving || status.IsStarving
		last.Rate = min(cmp.Or(last.Rate, status.Rate), cmp.Or(status.Rate, last.Rate))
	}
	return merged
}

// SetRateLimits repays the debts until now at the former rate limits, and from then on at those of getRateLimit. A result of 0
// ends the debts at that link.
func (t *Table) SetRateLimits(getRateLimit func(ir.LinkID) uint32, now ir.Time) {
	for queue, l := range t.limiters {
		if l.isFixed {
			l.debts.repay(l.rate, now)
			if l.rate = rateLimitFraction * float64(getRateLimit(queue.Link)); l.rate == 0 {
				l.debts = debts{}
			}
		}
	}
}

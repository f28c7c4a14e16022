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
	// outageDuration is how long after a link's stop or its end the queues are attributed to resends and backlogs.
	outageDuration = ir.Minute
	// An overload is certain from a refusal at overloadDelay, until overloadDuration has passed without one at lateDelay.
	overloadDelay, overloadDuration = 3 * ir.Second, 30 * ir.Second
	// A common delay is an overload once it has lasted for minCommonDuration, without a gap of quietTimeout. A stall of a
	// shared machine ends sooner.
	minCommonDuration = 2 * ir.Second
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
	// RateLimit is set with KindRateLimit.
	RateLimit uint32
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

// Table is a leader's limits. The zero value has none.
type Table struct {
	limiters map[Queue]*limiter
	source   sourceHistory
	// now is the time of the last Advance.
	now ir.Time
	// outageOnset applies before outageUntil, and otherwise overloadOnset before overloadUntil.
	outageUntil, overloadUntil ir.Time
	// Many ledgers were late from commonSince to commonAt.
	commonSince, commonAt ir.Time
}

// IsEmpty reports whether no queue has a limit or a recent hint.
func (t *Table) IsEmpty() bool { return len(t.limiters) == 0 }

// HasQueue reports whether queue has a limit or a recent hint.
func (t *Table) HasQueue(queue Queue) bool { return t.limiters[queue] != nil }

func (t *Table) openLimiter(queue Queue, now ir.Time) *limiter {
	if t.limiters[queue] == nil {
		if t.limiters == nil {
			t.limiters = map[Queue]*limiter{}
		}
		t.limiters[queue] = &limiter{isCPU: queue.Kind == KindCPU}
		t.limiters[queue].admitted.addCost(0, now)
	}
	return t.limiters[queue]
}

// SetHints adapts the limits to hints, which are all late queues of ledger. It ignores a repeated measurement.
func (t *Table) SetHints(ledger ir.LedgerID, hints []Hint, now ir.Time) {
	start := normalOnset
	if now < t.outageUntil {
		start = outageOnset
	} else if now < t.overloadUntil {
		start = overloadOnset
	}
	start.isCommon = now.Sub(t.commonAt) <= quietTimeout && t.commonAt.Sub(t.commonSince) >= minCommonDuration
	for _, hint := range hints {
		l := t.openLimiter(hint.Queue, now)
		if l.isListed = true; l.hint.Time != hint.Time {
			l.addHint(hint, start, &t.source, now)
		}
	}
	for queue, l := range t.limiters {
		if queue.Ledger == ledger && !l.isListed && l.hint.Delay > 0 {
			l.addHint(Hint{}, start, &t.source, now)
		}
		l.isListed = false
	}
}

// RecordOutage notes that a link anywhere in the network has stopped or resumed.
func (t *Table) RecordOutage(now ir.Time) { t.outageUntil = now.Add(outageDuration) }

// RecordCommonDelay notes that so many ledgers are late that they share the cause.
func (t *Table) RecordCommonDelay(now ir.Time) {
	if now.Sub(t.commonAt) > quietTimeout {
		t.commonSince = now
	}
	t.commonAt = now
}

// Advance must be called a few times per second.
func (t *Table) Advance(now ir.Time) {
	t.source.advance(now.Sub(t.now), now)
	t.now = now
	maps.DeleteFunc(t.limiters, func(_ Queue, l *limiter) bool { return !l.advance(now) })
}

// GetDelay returns the delay of queue, or 0 without a recent hint.
func (t *Table) GetDelay(queue Queue) ir.Duration {
	if l := t.limiters[queue]; l != nil && t.now.Sub(l.hintedAt) <= quietTimeout {
		return l.hint.Delay
	}
	return 0
}

// findCause returns the queue to name for the delay of queue. A block is applied after its commit, so a late commit
// makes the ledger's apply queue as late.
func (t *Table) findCause(queue Queue) Queue {
	commit := Queue{Kind: KindCommit, Ledger: queue.Ledger}
	if delay := t.GetDelay(commit); queue.Kind == KindApply && delay > 0 && float64(delay) >= minCauseFraction*float64(t.GetDelay(queue)) {
		return commit
	}
	return queue
}

// findLimiter returns the limiter that applies to load, or nil.
func (t *Table) findLimiter(load Load, now ir.Time) *limiter {
	if load.Kind == KindRateLimit {
		l := t.openLimiter(load.Queue, now)
		l.isFixed, l.rate = true, rateLimitFraction*float64(load.RateLimit)
		return l
	}
	return t.limiters[load.Queue]
}

// Check returns the longest wait of client for any of loads, or nil.
func (t *Table) Check(client string, loads []Load, now ir.Time) (refusal *Refusal) {
	for _, load := range loads {
		l := t.findLimiter(load, now)
		if l == nil || l.rate == 0 {
			continue
		}
		wait, rate := l.debts.getWait(client, l.rate, now)
		if wait == 0 {
			continue
		}
		if l.recordRefusal(now); l.hint.Delay >= overloadDelay || now < t.overloadUntil && toSeconds(l.hint.Delay) >= lateDelay {
			t.overloadUntil = now.Add(overloadDuration)
		}
		if retryAfter := ir.Duration(math.Ceil(wait * float64(ir.Second))); refusal == nil || retryAfter > refusal.RetryAfter {
			refusal = &Refusal{
				Queue: t.findCause(load.Queue), Delay: t.GetDelay(load.Queue), RetryAfter: retryAfter, Rate: rate, Cost: load.Cost,
			}
		}
	}
	return refusal
}

// RecordAdmission counts the whole cost of an admitted transaction, whatever its queues.
func (t *Table) RecordAdmission(totalCost float64, now ir.Time) {
	t.source.admitted.addCost(totalCost, now)
}

// Charge counts the loads of an admitted transaction of client. A negative Cost corrects an earlier one.
func (t *Table) Charge(client string, loads []Load, now ir.Time) {
	for _, load := range loads {
		if l := t.findLimiter(load, now); l != nil {
			l.addLoad(client, load, now)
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
		status := Status{Queue: t.findCause(queue), Delay: t.GetDelay(queue)}
		if t.now.Sub(l.refusedAt) < releaseTimeout {
			status.Rate = l.rate
			status.IsStarving = l.starvedSince != 0 && l.refusedAt.Sub(l.starvedSince) >= starvationTimeouts[l.isFixed]
		}
		if status.Rate > 0 || toSeconds(status.Delay) >= lateDelay {
			statuses = append(statuses, status)
		}
	}
	slices.SortFunc(statuses, func(a, b Status) int {
		return cmp.Or(cmp.Compare(a.Ledger, b.Ledger), cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Link, b.Link))
	})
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

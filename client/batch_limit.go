package client

import (
	"time"

	"github.com/fallowmere/hopgate/ir"
)

// The methods of Producer in this file need its mutex.

// destinationSet is nil for the set of all destinations.
type destinationSet map[ir.LedgerID]bool

func (s destinationSet) hasDestination(destination ir.LedgerID) bool {
	return s == nil || s[destination]
}

func (s destinationSet) countOperations(values []ir.Operation) (count int) {
	for _, value := range values {
		if s.hasDestination(getDestination(value)) {
			count++
		}
	}
	return count
}

// batchLimit bounds the operations to destinations in the next transaction.
type batchLimit struct {
	destinations destinationSet
	// They wait until dueAt, and a transaction has at most count of them.
	dueAt time.Time
	count int
	// isPace is set if the limit replaces the batchTimer for its destinations.
	isPace bool
}

type batchLimits []batchLimit

// listBatchLimits returns the limits that the ledger's refusals have caused.
func (p *Producer) listBatchLimits(now time.Time) (limits batchLimits) {
	duration := p.window.paces.getBatchDuration()
	for _, active := range p.window.paces.listActive(now) {
		limits = append(limits, batchLimit{
			destinations: active.destinations, dueAt: active.nextBatchAt, count: active.getOperationCount(duration, now), isPace: true,
		})
	}
	if t := &p.throttle; t.rate > 0 { // Half of a burst of one second is left to jitter.
		limits = append(limits, batchLimit{destinations: t.destinations, dueAt: t.nextLimitedAt, count: (t.rate + 1) / 2})
	}
	return limits
}

func (l batchLimits) holdsDestination(destination ir.LedgerID) bool {
	for _, limit := range l {
		if limit.count == 0 && limit.destinations.hasDestination(destination) {
			return true
		}
	}
	return false
}

func (l batchLimits) chargeOperation(destination ir.LedgerID) {
	for index := range l {
		if l[index].destinations.hasDestination(destination) {
			l[index].count--
		}
	}
}

func getLaterTime(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// getBatchDelay sets each missing destinationQueue.dueAt, and returns how long the next transaction waits for those and
// for timer. The queue must not be empty.
func (p *Producer) getBatchDelay(limits batchLimits, timer *batchTimer, now time.Time) time.Duration {
	minDelay, readyCount, readyBytes := time.Hour, 0, 0
	for _, candidate := range p.queue.queues {
		if len(candidate.operations) == 0 {
			continue
		}
		dueAt, isPaced := now, false
		for _, limit := range limits {
			if limit.destinations.hasDestination(candidate.destination) {
				dueAt, isPaced = getLaterTime(dueAt, limit.dueAt), isPaced || limit.isPace
			}
		}
		if candidate.dueAt.IsZero() {
			candidate.dueAt = dueAt
		}
		delay := max(candidate.dueAt.Sub(now), 0)
		if delay == 0 && !isPaced {
			readyCount, readyBytes = readyCount+len(candidate.operations), readyBytes+candidate.bytes
			delay = timer.getDelay(now, len(p.window.transactions) == 0)
		}
		minDelay = min(minDelay, delay)
	}
	if p.isFullBatch(readyCount, readyBytes) {
		return 0
	}
	return minDelay
}

// hasBufferSpace reports whether the queue can take added. The operations that wait for a limit that does not apply to
// added take none of its space.
func (p *Producer) hasBufferSpace(added *operation) bool {
	bytes := p.queue.bytes
	if bytes+added.size > p.options.BufferBytes {
		var others batchLimits
		for _, limit := range p.listBatchLimits(time.Now()) {
			if !limit.destinations.hasDestination(getDestination(added.value)) {
				others = append(others, batchLimit{destinations: limit.destinations})
			}
		}
		for _, held := range p.queue.queues {
			if others.holdsDestination(held.destination) {
				bytes -= held.bytes
			}
		}
	}
	return bytes == 0 || bytes+added.size <= p.options.BufferBytes
}

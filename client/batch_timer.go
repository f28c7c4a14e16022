package client

import (
	"cmp"
	"time"
)

const (
	defaultBatchInterval = 20 * time.Millisecond
	// tickMargin is how long before the leader's tick a batch should arrive.
	tickMargin = 3 * time.Millisecond
	// maxBatchPause is the time since the last batch after which the next one does not wait for a tick.
	maxBatchPause = 500 * time.Millisecond
)

// batchTimer decides when a producer closes a transaction that is not full. A leader puts new messages into a
// block only at its ticks, so one batch just before each tick is as fast as any number of them.
type batchTimer struct {
	// fixedInterval is ProducerOptions.BatchInterval.
	fixedInterval time.Duration
	batchedAt     time.Time
	// dueAt is the deadline of the queued messages, once it is chosen.
	dueAt time.Time
	// A batch that is closed at tickAt, plus a multiple of tickInterval, reaches the leader exactly at a tick.
	tickAt       time.Time
	tickInterval time.Duration
	// maxInterval is the last argument of recordInterval.
	maxInterval time.Duration
}

// getDelay returns how long the queued messages still wait. A producer without unanswered transactions is idle.
func (t *batchTimer) getDelay(now time.Time, isIdle bool) time.Duration {
	switch {
	case !t.dueAt.IsZero():
	case t.fixedInterval != 0 || t.tickInterval == 0 || isIdle || now.Sub(t.batchedAt) > maxBatchPause:
		t.dueAt = t.batchedAt.Add(cmp.Or(t.fixedInterval, defaultBatchInterval))
	default:
		t.dueAt = now.Add(min(t.wrapDuration(t.tickAt.Sub(now)-min(tickMargin, t.tickInterval/8)), maxBatchPause))
	}
	return t.dueAt.Sub(now)
}

func (t *batchTimer) recordBatch(now time.Time) { t.batchedAt, t.dueAt = now, time.Time{} }

// recordTick notes that the batch of batchedAt was admitted wait before a tick. A batch that was delayed on
// its way makes the tick seem early, so the estimate moves in that direction only slowly.
func (t *batchTimer) recordTick(batchedAt time.Time, wait, interval time.Duration) {
	sample, interval := batchedAt.Add(wait), min(interval, cmp.Or(t.maxInterval, interval))
	if interval != t.tickInterval || interval == 0 {
		t.tickAt, t.tickInterval = sample, interval
		return
	}
	earliness := interval/2 - t.wrapDuration(sample.Sub(t.tickAt)+interval/2)
	t.tickAt = sample.Add(max(earliness, 0) * 7 / 8)
}

// recordInterval notes the interval of a heartbeat, which is newer than that of a response by the finality
// delay. A leader only halves or doubles its interval, so tickAt is a tick of any shorter one.
func (t *batchTimer) recordInterval(interval time.Duration) {
	t.tickInterval = min(t.tickInterval, interval)
	t.maxInterval = interval
}

// wrapDuration returns duration modulo tickInterval, which is never negative.
func (t *batchTimer) wrapDuration(duration time.Duration) time.Duration {
	return (duration%t.tickInterval + t.tickInterval) % t.tickInterval
}

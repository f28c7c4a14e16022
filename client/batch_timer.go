package client

import (
	"cmp"
	"time"

	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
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
	// tick is the newest that the leader has reported.
	tick leaderTick
	// A batch that is closed at clockOrigin reaches the leader at the time 0 of its clock. It is zero until a response.
	clockOrigin time.Time
}

// leaderTick is the next tick as of reportedAt. Both times are on the leader's clock.
type leaderTick struct{ reportedAt, dueAt, interval time.Duration }

func decodeTick(response *hopgatev1.SubmitStreamResponse) leaderTick {
	dueAt := time.Duration(response.TickTimeUs) * time.Microsecond
	return leaderTick{
		reportedAt: dueAt - time.Duration(response.TickWaitUs)*time.Microsecond,
		dueAt:      dueAt, interval: time.Duration(response.TickIntervalUs) * time.Microsecond,
	}
}

// getDelay returns how long the queued messages still wait. A producer without unanswered transactions is idle.
func (t *batchTimer) getDelay(now time.Time, isIdle bool) time.Duration {
	switch interval := t.tick.interval; {
	case !t.dueAt.IsZero():
	case t.fixedInterval != 0 || interval == 0 || t.clockOrigin.IsZero() || isIdle || now.Sub(t.batchedAt) > maxBatchPause:
		t.dueAt = t.batchedAt.Add(cmp.Or(t.fixedInterval, defaultBatchInterval))
	default:
		delay := t.clockOrigin.Add(t.tick.dueAt).Sub(now) - min(tickMargin, interval/8)
		t.dueAt = now.Add(min((delay%interval+interval)%interval, maxBatchPause))
	}
	return t.dueAt.Sub(now)
}

func (t *batchTimer) recordBatch(now time.Time) { t.batchedAt, t.dueAt = now, time.Time{} }

// recordAdmission notes that the batch of batchedAt was admitted at tick.reportedAt. A batch that was delayed on
// its way makes the leader's clock seem ahead, so the estimate moves in that direction only slowly.
func (t *batchTimer) recordAdmission(batchedAt time.Time, tick leaderTick) {
	t.recordTick(tick)
	sample := batchedAt.Add(-tick.reportedAt)
	t.clockOrigin = sample.Add(max(t.clockOrigin.Sub(sample), 0) * 7 / 8)
}

// recordTick keeps the newest tick. That of a heartbeat is newer than that of a response by the finality delay.
func (t *batchTimer) recordTick(tick leaderTick) {
	if tick.reportedAt >= t.tick.reportedAt {
		t.tick = tick
	}
}

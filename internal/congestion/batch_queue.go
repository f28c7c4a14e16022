package congestion

import (
	"slices"

	"github.com/fallowmere/hopgate/ir"
)

// journal/decisions/batch-window.md has the measurements behind these constants.
const (
	// A batch is late if it is applied more than maxLag after its finality. The window starts once the lag of late
	// batches has grown by minLagGrowth, and ends after windowTimeout without a late or refused batch.
	maxLag, minLagGrowth, windowTimeout ir.Duration = 400, 200, 3000
	// A ledger refuses all batches at a lag of 3 s, so a lasting lag above maxLastingLag counts as growth.
	maxLastingLag ir.Duration = 2000
	// The window allows targetLag, plus the time since the last late batch divided by lagGrowthDivisor.
	targetLag, lagGrowthDivisor ir.Duration = 200, 4
	// An unbroken run of late batches shows the capacity after minRunDuration.
	minRunDuration, periodDuration ir.Duration = 500, 2000
	// A window that leaves less than minThroughputFraction waits for a lag that does not depend on the load.
	minThroughputFraction = 0.7
	// A relayer repeats the batches behind a refused one, so it waits for at least minBatchWait.
	minBatchWait, maxBatchWait ir.Duration = 25, 250
)

// BatchQueue is a leader's batches from their admission until they are applied. Once their lag grows, a window bounds
// their work, so a backlog stays in the outboxes of the links that cause it. The window is what the ledger can apply in
// a finality delay and a little more, so it keeps the ledger busy. A lag that falls, as after a stall, or is constant
// starts none. Rates are in work per millisecond. The zero value is empty.
type BatchQueue struct {
	links map[ir.LinkID]*linkBatches
	work  float64
	// The last applied batch was admitted at lastAdmittedAt, and applied at appliedAt. An empty queue resets both.
	lastAdmittedAt, appliedAt ir.Time
	period, previousPeriod    applyPeriod
	// The ledger has applied runWork since runStartedAt, all of it late. runStartedAt is 0 after a timely batch.
	runStartedAt ir.Time
	runWork      float64

	// lateAt is when a late batch was last applied, and baseDelay was the time from its admission to its finality.
	lateAt, windowEnd ir.Time
	baseDelay         ir.Duration
	// referenceLag is that of the first of the recent late batches, or the peak of a later period if that is lower.
	referenceLag ir.Duration
	// baseline is a lag that the window tolerates, because it could not remove it and keep bestThroughput.
	baseline       ir.Duration
	bestThroughput float64
}

// applyPeriod describes the batches that were applied from startedAt on.
type applyPeriod struct {
	startedAt                  ir.Time
	work, peakRate, throughput float64
	peakLag                    ir.Duration
	hasRefusal                 bool
}

type linkBatches struct {
	batches []pendingBatch
	work    float64
}

type pendingBatch struct {
	sequence   uint64
	work       float64
	admittedAt ir.Time
	// queuedWork ends with this batch. It was admitted in admissionDuration, and is applied from queuedAt on. The longer
	// of the two intervals gives the rate, because a full disk commits in bursts.
	queuedWork        float64
	admissionDuration ir.Duration
	queuedAt          ir.Time
}

// AddBatch counts an admitted batch.
func (q *BatchQueue) AddBatch(link ir.LinkID, sequence uint64, work int, now ir.Time) {
	if q.links[link] == nil {
		if q.links == nil {
			q.links = map[ir.LinkID]*linkBatches{}
		}
		q.links[link] = &linkBatches{}
	}
	if q.work == 0 {
		q.lastAdmittedAt, q.appliedAt = now, now
	}
	pending, added := q.links[link], pendingBatch{
		sequence: sequence, work: float64(work), admittedAt: now,
		queuedWork: q.work + float64(work), admissionDuration: now.Sub(q.lastAdmittedAt), queuedAt: q.appliedAt,
	}
	pending.batches, pending.work, q.work = append(pending.batches, added), pending.work+added.work, added.queuedWork
}

// RemoveBatch undoes AddBatch.
func (q *BatchQueue) RemoveBatch(link ir.LinkID, sequence uint64) { q.takeBatch(link, sequence) }

func (q *BatchQueue) takeBatch(link ir.LinkID, sequence uint64) (taken pendingBatch, isFound bool) {
	pending := q.links[link]
	if pending == nil {
		return taken, false
	}
	index := slices.IndexFunc(pending.batches, func(batch pendingBatch) bool { return batch.sequence == sequence })
	if index < 0 {
		return taken, false
	}
	taken = pending.batches[index]
	pending.batches[index] = pending.batches[0]
	pending.batches, pending.work, q.work = pending.batches[1:], pending.work-taken.work, q.work-taken.work
	return taken, true
}

// FinishBatch removes a batch that is applied lag after finalAt.
func (q *BatchQueue) FinishBatch(link ir.LinkID, sequence uint64, finalAt ir.Time, lag ir.Duration) {
	batch, isFound := q.takeBatch(link, sequence)
	if !isFound {
		return
	}
	now, period := finalAt.Add(lag), &q.period
	q.lastAdmittedAt, q.appliedAt = batch.admittedAt, now
	period.work, period.peakLag = period.work+batch.work, max(period.peakLag, lag)
	period.peakRate = max(period.peakRate, batch.queuedWork/float64(max(now.Sub(batch.queuedAt), batch.admissionDuration, 1)))
	if lag > q.baseline+maxLag {
		q.baseDelay = max(finalAt.Sub(batch.admittedAt), 0)
		q.recordLateBatch(batch.work, lag, now)
	} else {
		q.runStartedAt = 0
	}
	if now.Sub(period.startedAt) >= max(periodDuration, now.Sub(batch.admittedAt)) {
		q.finishPeriod(now)
	}
}

func (q *BatchQueue) recordLateBatch(work float64, lag ir.Duration, now ir.Time) {
	if now.Sub(q.lateAt) > windowTimeout {
		q.referenceLag = lag
	}
	if q.lateAt = now; now < q.windowEnd || lag > q.referenceLag+minLagGrowth {
		q.windowEnd = now.Add(windowTimeout)
	}
	if q.runWork += work; q.runStartedAt == 0 {
		q.runStartedAt, q.runWork = now, 0
	} else if duration := now.Sub(q.runStartedAt); duration >= minRunDuration {
		q.period.peakRate = max(q.period.peakRate, q.runWork/float64(duration))
		q.runStartedAt, q.runWork = now, 0
	}
}

func (q *BatchQueue) finishPeriod(now ir.Time) {
	period := &q.period
	// Two periods, because one may hold a single burst.
	period.throughput = (q.previousPeriod.work + period.work) / float64(now.Sub(q.previousPeriod.startedAt))
	switch {
	case !period.hasRefusal:
		q.bestThroughput, q.baseline = max(period.throughput, q.previousPeriod.throughput), min(q.baseline, period.peakLag)
	case period.throughput < minThroughputFraction*q.bestThroughput:
		q.bestThroughput, q.baseline = q.bestThroughput*7/8, min(period.peakLag, maxLastingLag)
	default:
		q.bestThroughput, q.baseline = max(q.bestThroughput, period.throughput), q.baseline*7/8
	}
	if q.referenceLag = min(q.referenceLag, max(period.peakLag, maxLag)); q.previousPeriod.peakLag > maxLastingLag {
		q.referenceLag = min(q.referenceLag, maxLastingLag)
	}
	q.previousPeriod, q.period = *period, applyPeriod{startedAt: now}
}

// GetWait returns 0 if link may add a batch, and otherwise the time until it is likely to. The links divide the window
// max-min fairly, so one below an equal part never waits.
func (q *BatchQueue) GetWait(link ir.LinkID, now ir.Time) ir.Duration {
	own := q.links[link]
	if now >= q.windowEnd || own == nil {
		return 0
	}
	capacity := max(q.period.peakRate, q.previousPeriod.peakRate, q.bestThroughput)
	window := capacity * float64(q.baseDelay+q.baseline+targetLag+max(now.Sub(q.lateAt), 0)/lagGrowthDivisor)
	var sharedWork float64 // Its terms are integers, so the order of the map does not matter.
	for _, other := range q.links {
		sharedWork += min(other.work, own.work)
	}
	if sharedWork < window {
		return 0
	}
	q.windowEnd, q.period.hasRefusal = now.Add(windowTimeout), true
	return min(max(ir.Duration((sharedWork-window)/capacity), minBatchWait), maxBatchWait)
}

package congestion

import (
	"maps"
	"math"
	"slices"

	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// minLimitSize is the least encoded size of a Limit.
const minLimitSize = 12

// Limit is what a leader's successor needs to continue a limit after a delay. Without it, the successor would fill the
// queue again before it had a limit of its own.
type Limit struct {
	queue    Queue
	receiver ir.LedgerID
	// meanRate stands for the admissions, of which the successor has no record.
	rate, capacity, normalRate, meanRate uint64
	// lateDuration is the time from the limit's start to its last late hint.
	reach, delay, baseline, lateDuration ir.Duration
}

// ListLimits returns the limits after a delay.
func (t *Table) ListLimits(now ir.Time) (limits []Limit) {
	roundRate := func(rate float64) uint64 { return uint64(min(max(math.Ceil(rate), 0), maxRate)) }
	roundDuration := func(seconds float64) ir.Duration { return min(max(toDuration(seconds), 0), maxDelay) }
	for _, queue := range slices.SortedFunc(maps.Keys(t.limiters), compareQueues) {
		if l := t.limiters[queue]; !l.isFixed && l.rate > 0 {
			limits = append(limits, Limit{
				queue: queue, receiver: l.receiver,
				rate: roundRate(l.rate), capacity: roundRate(l.capacity), normalRate: roundRate(l.normalRate), meanRate: roundRate(l.getMeanRate(now)),
				reach: roundDuration(l.reach), delay: roundDuration(l.samples.getLast().value), baseline: roundDuration(l.baseline),
				lateDuration: roundDuration(toSeconds(l.lateAt.Sub(l.startedAt))),
			})
		}
	}
	return limits
}

// InheritLimits continues the limits of the previous leader.
func (t *Table) InheritLimits(limits []Limit, now ir.Time) {
	for _, limit := range limits {
		l, meanRate := t.openLimiter(limit.queue, now), float64(limit.meanRate)
		l.estimator = estimator{
			admitted: admittedHistory{totals: series{{now.Add(-meanWindow), 0}}, total: meanRate * toSeconds(meanWindow), changedAt: now},
			reach:    toSeconds(limit.reach), recentCost: meanRate * toSeconds(rateWindow),
			samples: series{{now, toSeconds(limit.delay)}}, capacity: float64(limit.capacity),
		}
		l.receiver, l.baseline = limit.receiver, toSeconds(limit.baseline)
		l.rate, l.normalRate = float64(limit.rate), float64(limit.normalRate)
		l.startedAt, l.lateAt, l.advancedAt = now.Add(-limit.lateDuration), now, now
	}
}

func (l *Limit) listRates() [4]*uint64 {
	return [...]*uint64{&l.rate, &l.capacity, &l.normalRate, &l.meanRate}
}

func (l *Limit) listDurations() [4]*ir.Duration {
	return [...]*ir.Duration{&l.reach, &l.delay, &l.baseline, &l.lateDuration}
}

// AppendLimits appends the encoding of limits.
func AppendLimits(buffer []byte, limits []Limit) []byte {
	buffer = wire.AppendUint(buffer, len(limits))
	for _, limit := range limits {
		buffer = wire.AppendUint(wire.AppendUint(append(buffer, byte(limit.queue.Kind)), limit.queue.Ledger), limit.queue.Link)
		buffer = wire.AppendUint(buffer, limit.receiver)
		for _, rate := range limit.listRates() {
			buffer = wire.AppendUint(buffer, *rate)
		}
		for _, duration := range limit.listDurations() {
			buffer = wire.AppendUint(buffer, *duration)
		}
	}
	return buffer
}

// ReadLimits reads what AppendLimits wrote.
func ReadLimits(reader *wire.Reader) []Limit {
	limits := make([]Limit, reader.Count(minLimitSize))
	for index := range limits {
		limit := &limits[index]
		limit.queue = Queue{Kind: Kind(reader.Byte()), Ledger: ir.ReadLedgerID(reader), Link: ir.LinkID(reader.Uint32())}
		limit.receiver = ir.LedgerID(reader.Uint32())
		for _, rate := range limit.listRates() {
			*rate = reader.Bounded(maxRate)
		}
		for _, duration := range limit.listDurations() {
			*duration = ir.Duration(reader.Bounded(uint64(maxDelay)))
		}
		if kind := limit.queue.Kind; kind < KindCommit || kind > KindCPU || kind == KindRateLimit {
			reader.Fail("a limit has kind %d", kind)
		}
	}
	return limits
}

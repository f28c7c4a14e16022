package balance

import (
	"math/rand/v2"
	"time"
)

const (
	// A cause must last for minPersistence plus a random part of its spread. A move shows in the reports after
	// about 1.5 s, so few holders act on one report of an idle machine.
	minPersistence  = 2 * time.Second
	slowSpread      = 2 * time.Second
	saturatedSpread = 7 * time.Second
	busySpread      = 25 * time.Second
	// maxObservationGap bounds the time that one observation counts for.
	maxObservationGap = time.Second
	// A role makes freeMoveCount moves without delay, and then one per moveInterval. That bounds the harm of load
	// that follows the role, such as a leader's saturated network interface.
	freeMoveCount = 4
	moveInterval  = 30 * time.Second
)

// Persistence is the time for which a condition has held, less the time for which it has not. The zero value is valid.
type Persistence struct{ duration, observedAt time.Duration }

// Observe records whether the condition holds at now, and reports whether it holds and has persisted.
func (p *Persistence) Observe(holds bool, now time.Duration) bool {
	return p.observeUpTo(minPersistence, holds, now)
}

func (p *Persistence) observeUpTo(threshold time.Duration, holds bool, now time.Duration) bool {
	step := min(now-p.observedAt, maxObservationGap)
	if !holds {
		step = -step
	}
	p.duration, p.observedAt = min(max(p.duration+step, 0), threshold), now
	return holds && p.duration == threshold
}

// Balancer decides the moves of one role. The zero value is valid.
type Balancer struct {
	// anyCause includes the time of slowCause.
	anyCause, slowCause Persistence
	// spreadFraction is drawn once for each period in which a cause lasts.
	spreadFraction float64
	// movesExpireAt advances by moveInterval with each move.
	movesExpireAt time.Duration
}

// RecordMove counts a move of the role, whoever made it, against the limit of their rate.
func (b *Balancer) RecordMove(now time.Duration) {
	b.anyCause, b.slowCause = Persistence{observedAt: now}, Persistence{observedAt: now}
	b.movesExpireAt = min(max(b.movesExpireAt, now)+moveInterval, now+freeMoveCount*moveInterval)
}

// Decide returns the index of the candidate to which the role should move now, unless the cause is CauseNone.
// The holder calls it at least once a second.
func (b *Balancer) Decide(holder *Report, candidates []Candidate, now time.Duration, random *rand.Rand) (int, Cause) {
	target, cause := chooseTarget(holder, candidates, random)
	if cause != CauseNone && b.anyCause.duration == 0 {
		b.spreadFraction = random.Float64()
	}
	getThreshold := func(spread time.Duration) time.Duration {
		return minPersistence + time.Duration(b.spreadFraction*float64(spread))
	}
	spread := busySpread
	if holder.isSaturated() {
		spread = saturatedSpread
	}
	isDue := b.anyCause.observeUpTo(getThreshold(spread), cause != CauseNone, now)
	isSlow := b.slowCause.observeUpTo(getThreshold(slowSpread), cause == CauseSlow, now)
	// A busy holder leaves one of the free moves, so that the role can still leave a slow machine.
	freeCount := (now + freeMoveCount*moveInterval - b.movesExpireAt) / moveInterval
	if isSlow && freeCount > 0 || isDue && freeCount > 1 {
		b.anyCause.duration, b.slowCause.duration = 0, 0
		return target, cause
	}
	return 0, CauseNone
}

package balance

import "time"

const (
	// A cause must last for minPersistence plus a random part of its spread. A move shows in the reports after
	// about 2 s, so few holders act on one report of an idle machine.
	minPersistence  = 2 * time.Second
	slowSpread      = 2 * time.Second
	saturatedSpread = 7 * time.Second
	busySpread      = 20 * time.Second
	// maxObservationGap bounds the time that one observation counts for.
	maxObservationGap = time.Second
	// A role makes freeMoveCount moves without delay, and then one per moveInterval. That bounds the harm of load
	// that follows the role, such as more traffic than any leader can admit.
	freeMoveCount = 4
	moveInterval  = time.Minute
)

// Random is the caller's source of numbers in [0, 1).
type Random interface{ Float64() float64 }

// persistence is the time for which a condition has held, less the time for which it has not.
type persistence struct{ duration, observedAt time.Duration }

// addObservation reports whether the condition holds at now, and has persisted for threshold.
func (p *persistence) addObservation(holds bool, threshold, now time.Duration) bool {
	step := min(now-p.observedAt, maxObservationGap)
	if !holds {
		step = -step
	}
	p.duration, p.observedAt = min(max(p.duration+step, 0), threshold), now
	return holds && p.duration == threshold
}

// Balancer decides the moves of one role. The zero value is valid.
type Balancer struct {
	// anyCause includes the time of the others. Each cause needs its own wait: with a shared one, all roles of a busy
	// machine would be due at the moment at which it saturates.
	anyCause, saturatedCause, stolenCause, slowCause persistence
	// spreadFraction is drawn once for each period in which a cause lasts.
	spreadFraction float64
	// movesExpireAt advances by moveInterval with each move.
	movesExpireAt time.Duration
}

func (b *Balancer) restartWaits(now time.Duration) {
	restarted := persistence{observedAt: now}
	b.anyCause, b.saturatedCause, b.stolenCause, b.slowCause = restarted, restarted, restarted, restarted
}

// RecordMove counts a move of the role, whoever made it, against the limit of their rate.
func (b *Balancer) RecordMove(now time.Duration) {
	b.restartWaits(now)
	b.movesExpireAt = min(max(b.movesExpireAt, now)+moveInterval, now+freeMoveCount*moveInterval)
}

// Decide returns the ID of the candidate to which the role should move now, unless the cause is CauseNone.
// The holder calls it at least once a second, and calls RecordMove if it acts.
func (b *Balancer) Decide(holder *Report, candidates []Candidate, now time.Duration, random Random) (int, Cause) {
	id, cause := ChooseTarget(holder, candidates, random)
	if cause != CauseNone && b.anyCause.duration == 0 {
		b.spreadFraction = random.Float64()
	}
	getThreshold := func(spread time.Duration) time.Duration {
		return minPersistence + time.Duration(b.spreadFraction*float64(spread))
	}
	isDue := b.anyCause.addObservation(cause != CauseNone, getThreshold(busySpread), now)
	isDue = b.saturatedCause.addObservation(cause == CauseSaturated, getThreshold(saturatedSpread), now) || isDue
	isDue = b.stolenCause.addObservation(cause == CauseStolen, getThreshold(slowSpread), now) || isDue
	isSlow := b.slowCause.addObservation(cause == CauseSlow, getThreshold(slowSpread), now)
	// A busy holder leaves one of the free moves, so that the role can still leave a slow machine.
	freeCount := (now + freeMoveCount*moveInterval - b.movesExpireAt) / moveInterval
	if isSlow && freeCount > 0 || isDue && freeCount > 1 {
		b.restartWaits(now)
		return id, cause
	}
	return 0, CauseNone
}

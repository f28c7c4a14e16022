package balance

import (
	"slices"
	"time"
)

const (
	// A cause must last for minPersistence plus a random part of its spread. A move shows in the reports after
	// about 2 s, so few holders act on one report of an idle machine.
	minPersistence  = 2 * time.Second
	slowSpread      = 2 * time.Second
	saturatedSpread = 7 * time.Second
	busySpread      = 20 * time.Second
	// A late holder moves after minLatePersistence plus a random part of lateSpread, if it has had a cause for
	// minLateCausePersistence. One stall counts as at most maxLateObservationGap.
	minLatePersistence, lateSpread                 = 800 * time.Millisecond, 300 * time.Millisecond
	minLateCausePersistence, maxLateObservationGap = 300 * time.Millisecond, 400 * time.Millisecond
	// For a saturated CPU, that needs a target below maxClearPressure. Among machines that are all nearly full, such quick
	// moves would follow the noise. For a holder that is severely late, maxSeverePressure applies.
	maxClearPressure, maxSeverePressure = 0.6, 0.8
	// For takeoverDuration, a new holder opens connections and clears the backlog of the move, which may fill its machine.
	// For settlingDuration more, it moves for its CPU only to a target below maxClearPressure.
	takeoverDuration, settlingDuration = 2500 * time.Millisecond, 7500 * time.Millisecond
	// maxObservationGap bounds the time that one observation counts for.
	maxObservationGap = time.Second
	// A role makes freeMoveCount moves without delay, and then one per moveInterval. That bounds the harm of load
	// that follows the role, such as more traffic than any leader can admit.
	freeMoveCount = 4
	moveInterval  = 20 * time.Second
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
	// lateness is that of Report.IsLate. It starts before the reports show a cause.
	lateness persistence
	// spreadFraction is drawn once for each period in which a cause lasts.
	spreadFraction float64
	takeoverEnd    time.Duration
	// movesExpireAt advances by moveInterval with each move.
	movesExpireAt time.Duration
}

// RecordTakeover follows every change of the holder.
func (b *Balancer) RecordTakeover(now time.Duration) {
	b.takeoverEnd = now + takeoverDuration
	restarted := persistence{observedAt: now}
	b.anyCause, b.saturatedCause, b.stolenCause, b.slowCause, b.lateness = restarted, restarted, restarted, restarted, restarted
}

// RecordMove counts a move that any holder's Balancer has decided against the limit of their rate.
func (b *Balancer) RecordMove(now time.Duration) {
	b.RecordTakeover(now)
	b.movesExpireAt = min(max(b.movesExpireAt, now)+moveInterval, now+freeMoveCount*moveInterval)
}

// GetFreeMoveCount returns the number of moves that the limit of their rate allows at now.
func (b *Balancer) GetFreeMoveCount(now time.Duration) int {
	return min(int((now+freeMoveCount*moveInterval-b.movesExpireAt)/moveInterval), freeMoveCount)
}

// Decide returns the ID of the candidate to which the role should move now, unless the cause is CauseNone.
// The holder calls it at least once a second, and calls RecordMove if it acts.
func (b *Balancer) Decide(holder *Report, candidates []Candidate, now time.Duration, random Random) (int, Cause) {
	recent := *holder
	if b.lateness.duration > 0 {
		recent.WorkDelay = max(recent.WorkDelay, MinLateDelay)
	}
	id, cause := ChooseTarget(&recent, candidates, random)
	var target *Candidate
	if cause != CauseNone {
		target = &candidates[slices.IndexFunc(candidates, func(c Candidate) bool { return c.ID == id })]
		// A move of a busy holder that is on time would delay more messages than its machine does.
		if cause == CauseBusy && !recent.IsLate() || b.isSettling(cause, target, now) {
			cause = CauseNone
		}
	}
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
	if b.lateness.observedAt = max(b.lateness.observedAt, now-maxLateObservationGap); !holder.IsLate() {
		// A hypervisor withholds the CPU in bursts, so the time between them counts half.
		b.lateness.observedAt += (now - b.lateness.observedAt) / 2
	}
	isLate := b.lateness.addObservation(holder.IsLate() && now >= b.takeoverEnd, minLatePersistence+time.Duration(b.spreadFraction*float64(lateSpread)), now) &&
		b.anyCause.duration >= minLateCausePersistence && isClearGain(holder, cause, target)
	// A disk or a link that has stopped the holder does not recover like a machine that was busy for a moment.
	isSlow = isSlow || holder.IsSeverelyLate() && cause == CauseSlow && b.slowCause.duration >= minLateCausePersistence && now >= b.takeoverEnd
	// A holder that is on time leaves one of the free moves, so that the role can still leave a slow machine.
	if freeCount := b.GetFreeMoveCount(now); (isSlow || isLate) && freeCount > 0 || isDue && freeCount > 1 {
		b.RecordTakeover(now) // A slow holder learns late that the move has succeeded.
		return id, cause
	}
	return 0, CauseNone
}

// isClearGain reports whether a move for cause to target needs no long observation.
func isClearGain(holder *Report, cause Cause, target *Candidate) bool {
	return cause == CauseSlow || cause == CauseStolen || cause == CauseSaturated && (target.getCurrentPressure() < maxClearPressure ||
		holder.IsSeverelyLate() && target.getCurrentPressure() < maxSeverePressure && target.getExpectedPressure() < saturatedPressure)
}

// isSettling reports whether a move for cause to target would come too soon after the last one.
func (b *Balancer) isSettling(cause Cause, target *Candidate, now time.Duration) bool {
	switch {
	case cause == CauseSlow || b.takeoverEnd == 0:
		return false
	case cause == CauseBusy:
		return now < b.takeoverEnd+moveInterval
	case target.getCurrentPressure() >= maxClearPressure:
		return now < b.takeoverEnd+settlingDuration
	}
	return now < b.takeoverEnd
}

package ledger

import (
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

// TimeBounds contains the ledger's time, as durations since the Unix epoch.
type TimeBounds struct{ Low, High time.Duration }

// Advance returns the bounds after a monotonic clock, which may drift, has counted elapsed.
func (b TimeBounds) Advance(elapsed time.Duration) TimeBounds {
	return TimeBounds{Low: b.Low + elapsed - elapsed/driftDivisor, High: b.High + elapsed + elapsed/driftDivisor}
}

func (b *TimeBounds) toOffsetBounds(now time.Duration) offsetBounds {
	if b == nil {
		return offsetBounds{}
	}
	return offsetBounds{low: b.Low - now, high: b.High - now, sampledAt: now, isKnown: true}
}

// GetTimeBounds returns the ledger's current time, once the replica has heard from a leader or a quorum. A time that
// is still unchecked after an unmeasured outage is not known, because a restart would take it for a measured one.
func (r *Replica) GetTimeBounds() (bounds TimeBounds, isKnown bool) {
	now := r.env.Elapsed()
	return TimeBounds{Low: now + r.clock.ledgerOffset, High: now + r.clock.stampOffset}, r.hasCheckedTime() && !r.isStopped
}

// hasCheckedTime is false from an unmeasured outage until a block after it is applied, on a ledger with witnesses.
func (r *Replica) hasCheckedTime() bool {
	_, hasWitnesses := r.machine.(statemachine.Witnessed)
	isUnchecked := hasWitnesses && r.clock.skipped.getClockStep(r.applied.time) > 0 && !r.hasRunningMajority()
	return r.clock.isKnown && !isUnchecked
}

// followUncheckedClocks steps the time back into the median's bounds, low and high, while it is unchecked after an
// unmeasured outage. No block has that time, so corrected clocks need no operator.
func (r *Replica) followUncheckedClocks(low, high, now time.Duration) {
	c, lastBlockTime := &r.clock, r.proposer.lastBlockTime
	isStepBack := high < c.stampOffset-maxClockStep && now+high >= toClockValue(lastBlockTime)
	if !isStepBack || !r.proposer.witnesses.isCheckingTime() {
		return
	}
	c.maxOffset, c.nextMaxOffset.value = r.getFinalityOffset(lastBlockTime, now), low
	c.clampToMedian(low, high)
}

// getFinalityOffset returns the offset at which a block with blockTime is final at the monotonic time now.
func (r *Replica) getFinalityOffset(blockTime ir.Time, now time.Duration) time.Duration {
	return toClockValue(blockTime.Add(r.config.FinalityDelay)) - now
}

// restoreClocks returns the clocks from which a leader without an inherited time starts. walls are the
// members' wall clocks, and corrections and lastBlockOffset come from the log's last block. isLowerBound
// says that the ledger's time before the restart may have been ahead of the result.
func (r *Replica) restoreClocks(
	walls sortedBounds, corrections clockCorrections, lastBlockOffset time.Duration,
) (clocks sortedBounds, isLowerBound bool) {
	rank, medianRank := r.getStartRank(walls.count), r.getMedianRank()
	isBefore := func(candidate *sortedBounds, offset time.Duration) bool {
		return candidate.highs[rank]+maxClockStep < offset
	}
	clocks = r.sortWallClocks(0, nil, corrections)
	medianLow, medianHigh := r.getMedianBounds(&walls)
	if isBehind := isBefore(&clocks, medianLow); isBehind || clocks.lows[rank] > medianHigh+maxClockStep {
		// Either a refused step still applies, or the clocks were set while the group was down. If both are
		// possible, the earlier time is safe: it shortens no window.
		isStepKept := corrections.hasStep(medianRank) && !isBefore(&clocks, lastBlockOffset) &&
			(isBehind || isBefore(&walls, lastBlockOffset))
		if !isStepKept {
			clocks = walls
			unchanged := r.findUnchangedClock(corrections, medianLow, lastBlockOffset)
			if unchanged.isKnown && corrections.hasStep(medianRank) {
				clocks.setAll(unchanged.low, unchanged.high)
			}
		}
		isLowerBound = true
	}
	// A member that has not restarted, or whose machine has not, has counted monotonic time, which no step affects.
	// Its time may be outdated by a suspension or a backward step, so the clocks stand unless all contradict them.
	latest, minLow := r.findKnownTime(lastBlockOffset)
	if latest.isKnown && (isBefore(&clocks, minLow) || clocks.lows[rank] > latest.high+maxCorrectionError) {
		clocks.setAll(latest.low, latest.high)
		isLowerBound = true
	}
	if isBefore(&clocks, lastBlockOffset) {
		clocks.setAll(lastBlockOffset, lastBlockOffset)
		isLowerBound = true
	}
	return clocks, isLowerBound
}

// findUnchangedClock returns the earliest corrected clock between lastBlockOffset and medianLow. Most clocks may
// have been set back to that member's clock, whose own refused step then still applies. A wall clock that is
// behind medianLow does not count, because it may be the only wrong one.
func (r *Replica) findUnchangedClock(
	corrections clockCorrections, medianLow, lastBlockOffset time.Duration,
) (earliest offsetBounds) {
	for index, m := range r.members {
		bounds := m.clock.wall
		if !bounds.isKnown || bounds.high+maxClockStep < medianLow {
			continue
		}
		bounds.low, bounds.high = bounds.low+corrections[index], bounds.high+corrections[index]
		isInRange := bounds.high >= lastBlockOffset-maxClockStep && bounds.high < medianLow-maxClockStep
		if isInRange && (!earliest.isKnown || bounds.low < earliest.low) {
			earliest = bounds
		}
	}
	return earliest
}

// skipUnmeasuredTime makes the time since the log's last block a step, unless a member's monotonic clock has
// measured it. Wall clocks that were set forward look like a longer outage, so no challenge window may count it.
func (r *Replica) skipUnmeasuredTime(lastBlockTime ir.Time, now time.Duration) {
	lastBlockOffset := toClockValue(lastBlockTime) - now
	if latest, _ := r.findKnownTime(lastBlockOffset); lastBlockTime > 0 && !latest.isKnown {
		r.clock.skipped.addStep(r.clock.stampOffset-lastBlockOffset, lastBlockTime, lastBlockTime)
		// Nor may the finality of the log's blocks. applyPendingOffsets ends this after one finality delay.
		r.clock.offset = min(r.clock.offset, lastBlockOffset)
		// The clocks may be behind, and every block of the log may have been applied, so reads wait for all of them.
		r.clock.maxOffset = max(r.clock.maxOffset, r.getFinalityOffset(lastBlockTime, now))
	}
}

// findKnownTime returns the latest of the ledger times that members know, and the least of their lower bounds.
// A time before lastBlockOffset, or one that was sampled before the last leader's, is outdated and does not count.
func (r *Replica) findKnownTime(lastBlockOffset time.Duration) (latest offsetBounds, minLow time.Duration) {
	minLow = never
	for _, m := range r.members {
		bounds := m.clock.ledger
		if bounds.isSampledSince(r.clock.followedAt) && bounds.high+maxClockStep >= lastBlockOffset {
			if minLow = min(minLow, bounds.low); !latest.isKnown || bounds.low > latest.low {
				latest = bounds
			}
		}
	}
	return latest, minLow
}

func (s *sortedBounds) setAll(low, high time.Duration) {
	for index := range s.count {
		s.lows[index], s.highs[index] = low, high
	}
}

// hasStep reports whether the wall clock with medianRank is more than maxClockStep from block time.
func (c clockCorrections) hasStep(medianRank int) bool {
	return c.getByClockRank(medianRank).Abs() > maxClockStep
}

// getByClockRank returns the correction of the wall clock with rank. The slowest clock has the highest correction.
func (c clockCorrections) getByClockRank(rank int) time.Duration {
	return slices.Sorted(slices.Values(c))[len(c)-1-rank]
}

// getClockLag returns the ClockLag of the block that stores c.
func (c clockCorrections) getClockLag() ir.Duration {
	medianRank := (len(c) - 1) / 2
	if len(c) == 0 || !c.hasStep(medianRank) {
		return 0
	}
	return ir.Duration(max(-c.getByClockRank(medianRank), 0).Milliseconds())
}

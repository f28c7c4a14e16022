package clock

import (
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/eventloop"
	"github.com/fallowmere/hopgate/ir"
)

// TimeBounds contains the ledger's time, as durations since the Unix epoch.
type TimeBounds struct {
	Low, High time.Duration
	Steps     RecentSteps
}

// RecentSteps is what remains of the steps that a time includes. Whoever continues from that time needs it too.
type RecentSteps struct {
	// FinalityLag is how far the time that decides finality is behind. ReadLead is how far that of reads is ahead.
	FinalityLag, ReadLead time.Duration
	// SkippedSize is the sum of the steps after the block time SkippedFrom, which a later block must record.
	SkippedFrom, SkippedSize time.Duration
}

func (c *Clock) getRecentSteps() RecentSteps {
	skipped := c.getUncommittedSkip()
	return RecentSteps{
		FinalityLag: c.ledgerOffset - c.offset, ReadLead: c.maxOffset - c.ledgerOffset,
		SkippedFrom: skipped.from, SkippedSize: skipped.size,
	}
}

// inheritSteps applies the RecentSteps of the members' times to a leader without an inherited time.
func (c *Clock) inheritSteps(lastBlockTime ir.Time, now time.Duration) {
	for _, m := range c.group.Members {
		member := &c.members[m.Index]
		if !member.ledger.isKnown {
			continue
		}
		// No read needs more than the log's last block, however far an outdated time is ahead.
		c.maxOffset = max(c.maxOffset, min(member.ledger.high+member.steps.ReadLead, c.getFinalityOffset(lastBlockTime, now)))
		if !c.isTimeUsable(member.ledger, ToValue(lastBlockTime)-now) {
			continue
		}
		// The latest time may be that of a member that has missed a backward step, or whose release reports no steps.
		c.offset = min(c.offset, member.ledger.low-member.steps.FinalityLag)
		if skipped := (skippedTime{from: member.steps.SkippedFrom, size: member.steps.SkippedSize}); skipped.from > c.skipped.from ||
			skipped.from == c.skipped.from && skipped.size > c.skipped.size {
			c.skipped = skipped
		}
	}
}

// Advance returns the bounds after a monotonic clock, which may drift, has counted elapsed.
func (b TimeBounds) Advance(elapsed time.Duration) TimeBounds {
	b.Low, b.High = b.Low+elapsed-elapsed/DriftDivisor, b.High+elapsed+elapsed/DriftDivisor
	return b
}

func (b *TimeBounds) toOffsetBounds(now time.Duration) offsetBounds {
	return offsetBounds{low: b.Low - now, high: b.High - now, sampledAt: now, isKnown: true}
}

// followUncheckedClocks steps the time back into the median's bounds, low and high, while it is unchecked after an
// unmeasured outage. No block has that time, so corrected clocks need no operator.
func (c *Clock) followUncheckedClocks(leader *LeaderState, low, high, now time.Duration) {
	lastBlockTime := leader.LastBlockTime
	isStepBack := high < c.stampOffset-MaxClockStep && now+high >= ToValue(lastBlockTime)
	if !isStepBack || !leader.IsCheckingTime {
		return
	}
	c.maxOffset, c.nextMaxOffset.value = c.getFinalityOffset(lastBlockTime, now), low
	c.clampToMedian(low, high)
}

// getFinalityOffset returns the offset at which a block with blockTime is final at the monotonic time now.
func (c *Clock) getFinalityOffset(blockTime ir.Time, now time.Duration) time.Duration {
	return ToValue(blockTime.Add(c.finalityDelay)) - now
}

// restoreClocks returns the clocks from which a leader without an inherited time starts. walls are the
// members' wall clocks, and corrections and lastBlockOffset come from the log's last block. isLowerBound
// says that the ledger's time before the restart may have been ahead of the result.
func (c *Clock) restoreClocks(
	walls sortedBounds, corrections Corrections, lastBlockOffset time.Duration,
) (clocks sortedBounds, isLowerBound bool) {
	rank, medianRank := c.getStartRank(walls.count), c.getMedianRank()
	isBefore := func(candidate *sortedBounds, offset time.Duration) bool {
		return candidate.highs[rank]+MaxClockStep < offset
	}
	clocks = c.sortWallClocks(0, nil, corrections)
	medianLow, medianHigh := c.getMedianBounds(&walls)
	if isBehind := isBefore(&clocks, medianLow); isBehind || clocks.lows[rank] > medianHigh+MaxClockStep {
		// Either a refused step still applies, or the clocks were set while the group was down. If both are
		// possible, the earlier time is safe: it shortens no window.
		isStepKept := corrections.hasStep(medianRank) && !isBefore(&clocks, lastBlockOffset) &&
			(isBehind || isBefore(&walls, lastBlockOffset))
		if !isStepKept {
			clocks = walls
			unchanged := c.findUnchangedClock(corrections, medianLow, lastBlockOffset)
			if unchanged.isKnown && corrections.hasStep(medianRank) {
				clocks.setAll(unchanged.low, unchanged.high)
			}
		}
		isLowerBound = true
	}
	// A member that has not restarted, or whose machine has not, has counted monotonic time, which no step affects.
	// Its time may be outdated by a suspension or a backward step, so the clocks stand unless all contradict them.
	latest, minLow := c.findKnownTime(lastBlockOffset)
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
func (c *Clock) findUnchangedClock(
	corrections Corrections, medianLow, lastBlockOffset time.Duration,
) (earliest offsetBounds) {
	for index, m := range c.group.Members {
		bounds := c.members[m.Index].wall
		if !bounds.isKnown || bounds.high+MaxClockStep < medianLow {
			continue
		}
		bounds.low, bounds.high = bounds.low+corrections[index], bounds.high+corrections[index]
		isInRange := bounds.high >= lastBlockOffset-MaxClockStep && bounds.high < medianLow-MaxClockStep
		if isInRange && (!earliest.isKnown || bounds.low < earliest.low) {
			earliest = bounds
		}
	}
	return earliest
}

// skipUnmeasuredTime makes the time since the log's last block a step, unless a member's monotonic clock has
// measured it. Wall clocks that were set forward look like a longer outage, so no challenge window may count it.
func (c *Clock) skipUnmeasuredTime(leader *LeaderState, lastBlockTime ir.Time, now time.Duration) {
	lastBlockOffset := ToValue(lastBlockTime) - now
	if latest, _ := c.findKnownTime(lastBlockOffset); lastBlockTime > 0 && !latest.isKnown {
		c.skipped.addStep(c.stampOffset-lastBlockOffset, lastBlockTime, lastBlockTime)
		// Nor may the finality of the log's blocks, which may also have steps between them. applyPendingOffsets ends
		// this after one finality delay.
		c.offset = min(c.offset, lastBlockOffset-leader.SumRecentSteps().Std())
		// The clocks may be behind, and every block of the log may have been applied, so reads wait for all of them.
		c.maxOffset = max(c.maxOffset, c.getFinalityOffset(lastBlockTime, now))
	}
}

// findKnownTime returns the latest of the ledger times that members know, and the least of their lower bounds.
func (c *Clock) findKnownTime(lastBlockOffset time.Duration) (latest offsetBounds, minLow time.Duration) {
	minLow = eventloop.Never
	for _, m := range c.group.Members {
		bounds := c.members[m.Index].ledger
		if c.isTimeUsable(bounds, lastBlockOffset) {
			if minLow = min(minLow, bounds.low); !latest.isKnown || bounds.low > latest.low {
				latest = bounds
			}
		}
	}
	return latest, minLow
}

// isTimeUsable is false for a member's time that is before lastBlockOffset, or was sampled before the last leader's.
func (c *Clock) isTimeUsable(bounds offsetBounds, lastBlockOffset time.Duration) bool {
	return bounds.isSampledSince(c.followedAt) && bounds.high+MaxClockStep >= lastBlockOffset
}

func (s *sortedBounds) setAll(low, high time.Duration) {
	for index := range s.count {
		s.lows[index], s.highs[index] = low, high
	}
}

// hasStep reports whether the wall clock with medianRank is more than MaxClockStep from block time.
func (c Corrections) hasStep(medianRank int) bool {
	return c.getByClockRank(medianRank).Abs() > MaxClockStep
}

// getByClockRank returns the correction of the wall clock with rank. The slowest clock has the highest correction.
func (c Corrections) getByClockRank(rank int) time.Duration {
	return slices.Sorted(slices.Values(c))[len(c)-1-rank]
}

// GetClockLag returns the ClockLag of the block that stores c.
func (c Corrections) GetClockLag() ir.Duration {
	medianRank := (len(c) - 1) / 2
	if len(c) == 0 || !c.hasStep(medianRank) {
		return 0
	}
	return ir.Duration(max(-c.getByClockRank(medianRank), 0).Milliseconds())
}

// EstimateOffset returns a lower estimate of the ledger offset with which a leader would start after the log's last
// block, unless too few clocks are known. isMeasured says that a member's monotonic clock has counted the outage.
func (c *Clock) EstimateOffset(readLastStamp func() Stamp) (offset time.Duration, isMeasured, isKnown bool) {
	now := c.sampleOwnClock()
	walls := c.sortWallClocks(now-MaxSampleAge, nil, nil)
	if walls.count < c.group.Majority {
		return 0, false, false
	}
	corrections, lastBlockTime := c.unpackStamp(readLastStamp())
	clocks, _ := c.restoreClocks(walls, corrections, ToValue(lastBlockTime)-now)
	latest, _ := c.findKnownTime(ToValue(lastBlockTime) - now)
	return clocks.lows[c.getStartRank(clocks.count)], latest.isKnown, true
}

package ledger

import (
	"time"

	"github.com/fallowmere/hopgate/ir"
)

// The ledger's time follows the lower median of all members' wall clocks, silent members included.
// It runs on the leader's monotonic clock, passes from leader to leader, and steps only when the
// samples prove that the median is elsewhere and stepLimit permits it. journal/block-time.md has the argument.

const (
	// maxClockLead bounds how far a leader's own clock can move finality beyond what the median is
	// known to have reached.
	maxClockLead = 2 * time.Millisecond
	// outlierDistance is the distance from the ledger's time beyond which a single clock is ignored.
	outlierDistance = 250 * time.Millisecond
	// restartMargin covers the measurement error of a previous leader whose time was not inherited.
	restartMargin = 50 * time.Millisecond
	// clockWarmup is how long a new ledger's first leader expects its samples to improve.
	clockWarmup = 5 * heartbeatInterval
)

// quorumClock is the ledger's time, with offset <= ledgerOffset <= stampOffset <= maxOffset.
type quorumClock struct {
	// offset decides finality. It does not exceed the stampOffset of any block in the log that was
	// closed less than the finality delay ago.
	offset time.Duration
	// ledgerOffset is the time that the next leader inherits. A follower has a lower bound of it.
	ledgerOffset time.Duration
	// stampOffset gives a leader's block times. A follower has an upper bound of it.
	stampOffset time.Duration
	// maxOffset gives a time by which every block that any replica has applied is final.
	maxOffset time.Duration
	// nextOffset is a minimum of ledgerOffset, and nextMaxOffset a maximum of stampOffset.
	nextOffset, nextMaxOffset pendingOffset
	// Until warmupEnd, block times have at least warmupOffset, which is close to the median's upper
	// bound. Better samples then shorten no window.
	warmupOffset, warmupEnd time.Duration
	// steppedTo is the quorum's time after a leader's last forward step by more than maxClockLead.
	steppedTo time.Duration
	// corrections is set on a leader.
	corrections clockCorrections
	// hasUnsavedStep asks for a block, because a restart needs the current corrections to keep the time.
	hasUnsavedStep bool
	limit          stepLimit
	skipped        skippedTime
	// lostTime is the sum of the backward steps that no forward step has undone. A member that has missed them
	// knows a time that is ahead by at most that much. The next leader inherits it.
	lostTime time.Duration
	// followedAt is the monotonic time of the last frame from a leader whose time this replica took.
	followedAt time.Duration
	// refusedStep is the distance to the median on a leader that does not follow it, or else 0.
	refusedStep time.Duration
	isKnown     bool
	// isMedian is true once this replica has computed the offsets as the current leader.
	isMedian bool
}

// pendingOffset is an extreme of a leader's time since startedAt.
type pendingOffset struct{ value, startedAt time.Duration }

// applyPendingOffsets uses each pending offset once the blocks from before its startedAt are final.
func (c *quorumClock) applyPendingOffsets(now, finalityDelay time.Duration) {
	if c.offset == c.nextOffset.value || now-c.nextOffset.startedAt >= finalityDelay {
		c.offset, c.nextOffset = c.nextOffset.value, pendingOffset{c.ledgerOffset, now}
	}
	// After a backward step, the earlier blocks are final later by the size of the step.
	if step := c.maxOffset - c.nextMaxOffset.value; step == 0 || now-c.nextMaxOffset.startedAt >= finalityDelay+step {
		c.maxOffset, c.nextMaxOffset = c.nextMaxOffset.value, pendingOffset{c.stampOffset, now}
	}
}

// clampToMedian makes the least step that puts the time within the median's bounds, low and high.
func (c *quorumClock) clampToMedian(low, high time.Duration) {
	c.stampOffset = clampDuration(c.stampOffset, low, high)
	c.warmupOffset = min(c.warmupOffset, high-maxClockLead)
	c.ledgerOffset = min(max(c.ledgerOffset, low+maxClockLead), c.stampOffset)
	c.offset, c.nextOffset.value = min(c.offset, c.ledgerOffset), min(c.nextOffset.value, c.ledgerOffset)
	c.maxOffset, c.nextMaxOffset.value = max(c.maxOffset, c.stampOffset), max(c.nextMaxOffset.value, c.stampOffset)
}

// followLeader uses a lower bound of the leader's time, so that a follower applies no block before
// the leader may.
func (c *quorumClock) followLeader(leader *memberClock) {
	reading := &leader.leaderReading
	if reading.ledgerTime == 0 {
		return
	}
	low := clampDuration(reading.ledgerTime-reading.elapsed+leader.monotonic.low, -maxClockValue, maxClockValue)
	high := clampDuration(reading.ledgerTime-reading.elapsed+leader.monotonic.high, low, maxClockValue)
	*c = quorumClock{
		offset:       low - min(reading.finalityLag, reading.ledgerTime),
		ledgerOffset: low,
		stampOffset:  min(high+reading.stampLead, maxClockValue),
		maxOffset:    min(high+reading.readLead, maxClockValue),
		nextOffset: pendingOffset{
			value:     low - min(reading.nextFinalityLag, reading.ledgerTime),
			startedAt: reading.elapsed - reading.nextOffsetAge - leader.monotonic.low,
		},
		limit:      stepLimit{gain: min(reading.gain, maxClockStep), updatedAt: reading.elapsed - leader.monotonic.low},
		skipped:    reading.skipped,
		lostTime:   reading.lostTime,
		followedAt: leader.monotonic.sampledAt,
		isKnown:    true,
	}
}

func (r *Replica) updateQuorumClock() {
	if r.leader == r.self {
		r.updateLeaderClock()
	} else if r.leader != nil {
		r.clock.followLeader(&r.leader.clock)
	}
}

func (r *Replica) getMedianRank() int { return (len(r.members) - 1) / 2 }

// getMedianBounds requires the clocks of a majority. The unknown ones may all be behind them, or all ahead.
func (r *Replica) getMedianBounds(clocks *sortedBounds) (low, high time.Duration) {
	rank, unknownCount := r.getMedianRank(), len(r.members)-clocks.count
	return clocks.lows[rank-unknownCount], clocks.highs[rank]
}

// getStartRank returns the rank, among clockCount clocks, of a new leader's estimate of the median. Unknown
// clocks count as ahead, so that their first samples cause a backward step, which shortens no window. The
// highest clock is excluded, because it may be wrong.
func (r *Replica) getStartRank(clockCount int) int {
	return min(r.getMedianRank(), max(clockCount-2, 0))
}

func (r *Replica) updateLeaderClock() {
	c, now := &r.clock, r.sampleOwnClock()
	if !c.isMedian && !r.startLeaderClock(now) {
		return
	}
	minSampledAt := now - maxSampleAge
	if clocks := r.sortWallClocks(minSampledAt, r.findOutlier(minSampledAt), nil); clocks.count >= r.majority {
		previousStep, previousStampOffset, previousTime := c.refusedStep, c.stampOffset, r.getNextBlockTime()
		low, high := r.getMedianBounds(&clocks)
		r.followUncheckedClocks(low, high, now)
		r.allowSyncStep(low, now)
		c.followMedian(low, high, now)
		r.recordStep(c.stampOffset-previousStampOffset, previousTime)
		r.logRefusedStep(previousStep)
		r.resumeWitnessPoll()
	}
	if toClockValue(r.applied.time) > c.skipped.from {
		c.skipped = skippedTime{}
	}
	r.updateClockCorrections(minSampledAt)
	previousOffset := c.offset
	c.applyPendingOffsets(now, r.config.FinalityDelay.Std())
	if r.log.last.index <= max(r.applied.index, 1) && len(r.proposer.proposals) == 0 {
		// No block is pending (entry 1 is never a block), so a forward step makes none final early.
		c.offset, c.nextOffset.value = c.ledgerOffset, c.ledgerOffset
	}
	if c.offset > previousOffset+maxClockLead {
		c.steppedTo = now + c.offset
	}
}

// hasEnoughSamples reports whether a new leader can set its time from clocks. Without an inherited
// time, it waits up to maxSampleAge for members whose clocks could move the median by more than
// outlierDistance, because a backward step stops finality for the size of the step.
func (r *Replica) hasEnoughSamples(clocks *sortedBounds) bool {
	rank, unknownCount := r.getMedianRank(), len(r.members)-clocks.count
	if clocks.count < r.majority {
		return false
	}
	return r.clock.isKnown || clocks.lows[rank]-clocks.lows[rank-unknownCount] <= outlierDistance ||
		r.election.tickCount >= uint64(maxSampleAge/heartbeatInterval)
}

// startLeaderClock sets a new leader's time to its corrected wall clock. If that contradicts the
// samples, it uses its estimate of the median, clamped to the bounds of the time that it inherits.
// It returns false while it lacks samples.
func (r *Replica) startLeaderClock(now time.Duration) bool {
	c, clocks := &r.clock, r.sortWallClocks(0, nil, nil)
	if !r.hasEnoughSamples(&clocks) {
		return false
	}
	corrections, lastBlockTime := r.loadClockCorrections()
	isLowerBound := false
	if !c.isKnown {
		clocks, isLowerBound = r.restoreClocks(clocks, corrections, toClockValue(lastBlockTime)-now)
		if lastBlockTime > 0 { // The previous leader may have used the whole limit.
			c.limit.gain, c.limit.updatedAt = maxClockStep, now
		}
	}
	rank := r.getStartRank(clocks.count)
	low, high := clocks.lows[rank], clocks.highs[rank]
	minStampOffset, maxStampOffset := low, high
	if c.isKnown {
		minStampOffset, maxStampOffset = c.ledgerOffset, c.stampOffset
		low, high = clampDuration(low, minStampOffset, maxStampOffset), clampDuration(high, minStampOffset, maxStampOffset)
	} else {
		// The blocks in the log may have the time of another clock than the median.
		c.offset, c.maxOffset = clocks.lows[0]-restartMargin, clocks.highs[max(clocks.count-2, 0)]
		if isLowerBound {
			// Any block in the log may have been applied, so reads wait for all of them.
			c.maxOffset = max(c.maxOffset, high+maxClockStep+r.config.FinalityDelay.Std())
		}
		c.nextOffset = pendingOffset{low, now}
	}
	if r.log.last.index <= 1 {
		c.warmupOffset, c.warmupEnd = high-maxClockLead, now+clockWarmup
	}
	c.ledgerOffset, c.stampOffset = low, low
	c.corrections = corrections
	if ownOffset, isValid := fitToBounds(r.self.clock.wall.low+c.corrections[r.self.index], minStampOffset, maxStampOffset); isValid {
		c.stampOffset = ownOffset
		if ownOffset <= low+maxClockLead {
			c.ledgerOffset = ownOffset
		}
	}
	c.maxOffset = max(c.maxOffset, c.stampOffset)
	// A step within the error of the first estimate corrects a measurement, not a clock.
	c.limit.allowStep(maxStampOffset-minStampOffset, now)
	if latest, _ := r.findKnownTime(c.stampOffset); !c.isKnown {
		r.skipUnmeasuredTime(lastBlockTime, now)
		c.lostTime = clampDuration(latest.low-c.stampOffset, 0, maxClockValue) // No block stores it.
	} else if latest.low-c.lostTime > c.stampOffset+maxClockStep {
		// No backward step explains that member's lead, so this replica's monotonic clock may have stopped.
		c.limit.allowStep(latest.high-c.ledgerOffset, now)
	}
	c.isKnown, c.isMedian = true, true
	c.nextMaxOffset = pendingOffset{c.stampOffset, now}
	return true
}

// findOutlier returns the only member whose clock, sampled at or after minSampledAt, is more than
// outlierDistance from the ledger's time, or nil. If it counted, its jump would move the median by
// the gap between two other clocks.
func (r *Replica) findOutlier(minSampledAt time.Duration) (outlier *member) {
	low, high := r.clock.stampOffset-outlierDistance, r.clock.stampOffset+outlierDistance
	for _, m := range r.members {
		if bounds := &m.clock.wall; bounds.isSampledSince(minSampledAt) && (bounds.high < low || bounds.low > high) {
			if outlier != nil || len(r.peers) == 0 {
				return nil
			}
			outlier = m
		}
	}
	return outlier
}

// getQuorumTime returns the time that decides finality.
func (r *Replica) getQuorumTime() time.Duration { return r.env.Elapsed() + r.clock.offset }

// getLedgerTime is ahead of getQuorumTime while a forward step does not count for finality yet.
func (r *Replica) getLedgerTime() time.Duration { return r.env.Elapsed() + r.clock.ledgerOffset }

func (r *Replica) getNextBlockTime() ir.Time { return r.getBlockTime(r.env.Elapsed()) }

// getBlockTime returns the time of a block that closes at the monotonic time now. It rounds up, so that a block's time
// is not before its transactions' arrival.
func (r *Replica) getBlockTime(now time.Duration) ir.Time {
	offset := r.clock.stampOffset
	if now < r.clock.warmupEnd {
		offset = max(offset, r.clock.warmupOffset)
	}
	return max(ir.Time((now + offset + time.Millisecond - 1).Milliseconds()), r.proposer.lastBlockTime)
}

// toClockValue converts a block time, and saturates at never.
func toClockValue(blockTime ir.Time) time.Duration {
	return time.Duration(min(int64(blockTime), never.Milliseconds()+1)) * time.Millisecond
}

// toDeadline returns the monotonic time at which the quorum's clock reaches value.
func (r *Replica) toDeadline(value time.Duration) time.Duration {
	if value >= never {
		return never
	}
	return value - r.clock.offset
}

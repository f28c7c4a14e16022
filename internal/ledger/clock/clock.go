// Package clock derives a ledger's time from its members' clocks.
package clock

import (
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/eventloop"
	"github.com/fallowmere/hopgate/internal/ledger/group"
	"github.com/fallowmere/hopgate/ir"
)

// The ledger's time follows the lower median of all members' wall clocks, silent members included.
// It runs on the leader's monotonic clock, passes from leader to leader, and steps only when the
// samples prove that the median is elsewhere and stepLimit permits it. journal/decisions/block-time.md has the argument.

const (
	// MaxClockLead bounds how far a leader's own clock can move finality beyond what the median is
	// known to have reached.
	MaxClockLead = 2 * time.Millisecond
	// outlierDistance is the distance from the ledger's time beyond which a single clock is ignored.
	outlierDistance = 250 * time.Millisecond
	// restartMargin covers the measurement error of a previous leader whose time was not inherited.
	restartMargin = 50 * time.Millisecond
	// clockWarmup is how long a new ledger's first leader expects its samples to improve.
	clockWarmup = 5 * group.HeartbeatInterval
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
	// steppedTo is the quorum's time after a leader's last forward step by more than MaxClockLead.
	steppedTo time.Duration
	// corrections is set on a leader.
	corrections Corrections
	// hasUnsavedStep asks for a block, because a restart needs the current corrections to keep the time.
	hasUnsavedStep bool
	limit          stepLimit
	skipped        skippedTime
	smallSteps     smallSteps
	// uncommittedSteps has a leader's earlier values of skipped until the blocks that record them are committed.
	uncommittedSteps []skippedTime
	// inheritedBlockTime is that of the log's last block when this leader's time started.
	inheritedBlockTime ir.Time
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

// Config configures a Clock.
type Config struct {
	FinalityDelay ir.Duration
	// MaxMonotonicLead is that of the replica's configuration.
	MaxMonotonicLead time.Duration
	// SavedTime and AwaitsSync may be nil. They are SavedTime and AwaitsClockSync of the replica's configuration.
	SavedTime  *TimeBounds
	AwaitsSync func() bool
}

// Clock is one replica's knowledge of the ledger's time and of the members' clocks.
type Clock struct {
	env           *eventloop.Loop
	group         *group.Group
	finalityDelay ir.Duration
	// finalityMargin covers the leads of the leader's monotonic clock and of this replica's.
	finalityMargin time.Duration
	awaitsSync     func() bool
	// members and previous are indexed by group.Member.Index. own is one of members.
	members  []memberClock
	own      *memberClock
	previous []previousClock
	// unsynchronizedUntil has the monotonic times until which the members' last group.FrameUnsynchronized count.
	unsynchronizedUntil []time.Duration
	quorumClock
}

// New returns a clock that does not know the ledger's time.
func New(env *eventloop.Loop, members *group.Group, config Config) *Clock {
	count := len(members.Members)
	c := &Clock{
		env: env, group: members, finalityDelay: config.FinalityDelay, finalityMargin: 2 * config.MaxMonotonicLead, awaitsSync: config.AwaitsSync,
		members: make([]memberClock, count), previous: make([]previousClock, count), unsynchronizedUntil: make([]time.Duration, count),
	}
	if members.Self != nil {
		c.own = &c.members[members.Self.Index]
		if saved := config.SavedTime; saved != nil {
			c.own.ledger, c.own.steps = saved.toOffsetBounds(env.Elapsed()), saved.Steps
		}
	}
	return c
}

// LeaderState is what a leader's time depends on besides the clocks.
type LeaderState struct {
	// LastBlockTime is that of the last closed block, or 0 before the leader may close one. AppliedTime is the last applied one's.
	LastBlockTime, AppliedTime ir.Time
	// CommittedTime is that of a committed block, or 0.
	CommittedTime ir.Time
	// IsLogNew is set if the log has never had a block, and HasPendingBlock if a closed block may not be applied.
	IsLogNew, HasPendingBlock bool
	// IsCheckingTime is set while the leader compares its time with the witnesses', and closes no block.
	IsCheckingTime bool
	// TickCount is the number of the replica's heartbeat ticks.
	TickCount uint64
	// SumRecentSteps reads the sum of the log's ClockSteps that follow a block which may not be final.
	SumRecentSteps func() ir.Duration
}

// pendingOffset is an extreme of a leader's time since startedAt.
type pendingOffset struct{ value, startedAt time.Duration }

// applyPendingOffsets uses each pending offset once the blocks from before its startedAt are final.
func (c *Clock) applyPendingOffsets(now, finalityDelay time.Duration) {
	if c.offset == c.nextOffset.value || now-c.nextOffset.startedAt >= finalityDelay {
		c.offset, c.nextOffset = c.nextOffset.value, pendingOffset{c.ledgerOffset, now}
	}
	// After a backward step, the earlier blocks are final later by the size of the step.
	if step := c.maxOffset - c.nextMaxOffset.value; step == 0 || now-c.nextMaxOffset.startedAt >= finalityDelay+step {
		c.maxOffset, c.nextMaxOffset = c.nextMaxOffset.value, pendingOffset{c.stampOffset, now}
	}
}

// clampToMedian makes the least step that puts the time within the median's bounds, low and high.
func (c *Clock) clampToMedian(low, high time.Duration) {
	c.stampOffset = clampDuration(c.stampOffset, low, high)
	c.warmupOffset = min(c.warmupOffset, high-MaxClockLead)
	c.ledgerOffset = min(max(c.ledgerOffset, low+MaxClockLead), c.stampOffset)
	c.offset, c.nextOffset.value = min(c.offset, c.ledgerOffset), min(c.nextOffset.value, c.ledgerOffset)
	c.maxOffset, c.nextMaxOffset.value = max(c.maxOffset, c.stampOffset), max(c.nextMaxOffset.value, c.stampOffset)
}

// FollowLeader uses a lower bound of the leader's time, so that a follower applies no block before
// the leader may. It does nothing if member is nil.
func (c *Clock) FollowLeader(member *group.Member) {
	if member == nil {
		return
	}
	leader := &c.members[member.Index]
	reading := &leader.leaderReading
	if reading.ledgerTime == 0 {
		return
	}
	low := clampDuration(reading.ledgerTime-reading.elapsed+leader.monotonic.low, -MaxValue, MaxValue)
	high := clampDuration(reading.ledgerTime-reading.elapsed+leader.monotonic.high, low, MaxValue)
	c.quorumClock = quorumClock{
		offset:       low - min(reading.finalityLag, reading.ledgerTime),
		ledgerOffset: low,
		stampOffset:  min(high+reading.stampLead, MaxValue),
		maxOffset:    min(high+reading.readLead, MaxValue),
		nextOffset: pendingOffset{
			value:     low - min(reading.nextFinalityLag, reading.ledgerTime),
			startedAt: reading.elapsed - reading.nextOffsetAge - leader.monotonic.low,
		},
		limit:      stepLimit{gain: min(reading.gain, MaxClockStep), updatedAt: reading.elapsed - leader.monotonic.low},
		skipped:    reading.skipped,
		lostTime:   reading.lostTime,
		followedAt: leader.monotonic.sampledAt,
		isKnown:    true,
	}
}

func (c *Clock) getMedianRank() int { return (len(c.group.Members) - 1) / 2 }

// getMedianBounds requires the clocks of a majority. The unknown ones may all be behind them, or all ahead.
func (c *Clock) getMedianBounds(clocks *sortedBounds) (low, high time.Duration) {
	rank, unknownCount := c.getMedianRank(), len(c.group.Members)-clocks.count
	return clocks.lows[rank-unknownCount], clocks.highs[rank]
}

// getStartRank returns the rank, among clockCount clocks, of a new leader's estimate of the median. Unknown
// clocks count as ahead, so that their first samples cause a backward step, which shortens no window. The
// highest clock is excluded, because it may be wrong.
func (c *Clock) getStartRank(clockCount int) int {
	return min(c.getMedianRank(), max(clockCount-2, 0))
}

// UpdateAsLeader moves a leader's time towards the median, and reports whether it had a majority's clocks for that.
// readLastStamp returns the stamp of the log's last block.
func (c *Clock) UpdateAsLeader(leader *LeaderState, readLastStamp func() Stamp) (isMeasured bool) {
	now := c.sampleOwnClock()
	if !c.isMedian && !c.startLeaderClock(leader, readLastStamp, now) {
		return false
	}
	minSampledAt := now - MaxSampleAge
	if clocks := c.sortWallClocks(minSampledAt, c.findOutlier(minSampledAt), nil); clocks.count >= c.group.Majority {
		lastBlockTime := max(leader.LastBlockTime, c.inheritedBlockTime)
		previousStep, previousStampOffset, previousTime := c.refusedStep, c.stampOffset, c.GetBlockTime(c.env.Elapsed(), lastBlockTime)
		low, high := c.getMedianBounds(&clocks)
		c.followUncheckedClocks(leader, low, high, now)
		c.allowSyncStep(leader, low, now)
		c.followMedian(low, high, now)
		c.recordStep(c.stampOffset-previousStampOffset, previousTime, lastBlockTime)
		c.logRefusedStep(previousStep)
		isMeasured = true
	}
	c.uncommittedSteps = slices.DeleteFunc(c.uncommittedSteps, func(earlier skippedTime) bool { return ToValue(leader.CommittedTime) > earlier.from })
	if ToValue(leader.AppliedTime) > c.skipped.from {
		c.skipped = skippedTime{}
	}
	c.updateClockCorrections(minSampledAt)
	previousOffset := c.offset
	c.applyPendingOffsets(now, c.finalityDelay.Std())
	if !leader.HasPendingBlock {
		// A forward step makes no block final early.
		c.offset, c.nextOffset.value = c.ledgerOffset, c.ledgerOffset
	}
	if c.offset > previousOffset+MaxClockLead {
		c.steppedTo = now + c.offset
	}
	return isMeasured
}

// hasEnoughSamples reports whether a new leader can set its time from clocks. Without an inherited
// time, it waits up to MaxSampleAge for members whose clocks could move the median by more than
// outlierDistance, because a backward step stops finality for the size of the step.
func (c *Clock) hasEnoughSamples(clocks *sortedBounds, tickCount uint64) bool {
	rank, unknownCount := c.getMedianRank(), len(c.group.Members)-clocks.count
	if clocks.count < c.group.Majority {
		return false
	}
	return c.isKnown || clocks.lows[rank]-clocks.lows[rank-unknownCount] <= outlierDistance ||
		tickCount >= uint64(MaxSampleAge/group.HeartbeatInterval)
}

// startLeaderClock sets a new leader's time to its corrected wall clock. If that contradicts the
// samples, it uses its estimate of the median, clamped to the bounds of the time that it inherits.
// It returns false while it lacks samples.
func (c *Clock) startLeaderClock(leader *LeaderState, readLastStamp func() Stamp, now time.Duration) bool {
	clocks := c.sortWallClocks(0, nil, nil)
	if !c.hasEnoughSamples(&clocks, leader.TickCount) {
		return false
	}
	corrections, lastBlockTime := c.unpackStamp(readLastStamp())
	c.inheritedBlockTime = lastBlockTime
	isLowerBound := false
	if !c.isKnown {
		clocks, isLowerBound = c.restoreClocks(clocks, corrections, ToValue(lastBlockTime)-now)
		if lastBlockTime > 0 { // The previous leader may have used the whole limit.
			c.limit.gain, c.limit.updatedAt = MaxClockStep, now
		}
	}
	rank := c.getStartRank(clocks.count)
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
			c.maxOffset = max(c.maxOffset, high+MaxClockStep+c.finalityDelay.Std())
		}
		c.nextOffset = pendingOffset{low, now}
	}
	if leader.IsLogNew {
		c.warmupOffset, c.warmupEnd = high-MaxClockLead, now+clockWarmup
	}
	c.ledgerOffset, c.stampOffset = low, low
	c.corrections = corrections
	if ownOffset, isValid := fitToBounds(c.own.wall.low+c.corrections[c.group.Self.Index], minStampOffset, maxStampOffset); isValid {
		c.stampOffset = ownOffset
		if ownOffset <= low+MaxClockLead {
			c.ledgerOffset = ownOffset
		}
	}
	c.maxOffset = max(c.maxOffset, c.stampOffset)
	// A step within the error of the first estimate corrects a measurement, not a clock.
	c.limit.allowStep(maxStampOffset-minStampOffset, now)
	if latest, _ := c.findKnownTime(c.stampOffset); !c.isKnown {
		c.inheritSteps(lastBlockTime, now)
		c.skipUnmeasuredTime(leader, lastBlockTime, now)
		c.lostTime = clampDuration(latest.low-c.stampOffset, 0, MaxValue) // No block stores it.
	} else if latest.low-c.lostTime > c.stampOffset+MaxClockStep {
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
func (c *Clock) findOutlier(minSampledAt time.Duration) (outlier *group.Member) {
	low, high := c.stampOffset-outlierDistance, c.stampOffset+outlierDistance
	for _, m := range c.group.Members {
		if bounds := &c.members[m.Index].wall; bounds.isSampledSince(minSampledAt) && (bounds.high < low || bounds.low > high) {
			if outlier != nil || len(c.group.Peers) == 0 {
				return nil
			}
			outlier = m
		}
	}
	return outlier
}

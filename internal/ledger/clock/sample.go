package clock

import (
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/eventloop"
	"github.com/fallowmere/hopgate/internal/ledger/group"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// Clock values are durations since the Unix epoch. An offset is a clock value minus the local
// monotonic time, so a jump of the local wall clock does not change what is known about a peer.

const (
	// DriftDivisor bounds the rate difference of two clocks whose frequencies are corrected: 200 parts per million.
	DriftDivisor = 5000
	// MonotonicDriftDivisor bounds that of two members' monotonic clocks: 800 parts per million. A monotonic.Clock omits the
	// correction of a slow oscillator, up to 600 of them, until that has lasted for five minutes.
	MonotonicDriftDivisor = 1250
	// MaxSampleAge is the time after which a silent peer's clock counts as unknown. It is also the
	// assumed maximum delay of a frame without a valid echo.
	MaxSampleAge = 3 * time.Second
	// MaxValue is in the year 2116, and keeps all clock arithmetic from overflowing.
	MaxValue = eventloop.Never - 1
)

// Reading is the clock part of a frame's header.
type Reading struct {
	// elapsed is the sender's monotonic time.
	elapsed time.Duration
	// echo is a lower bound of the receiver's monotonic time when the frame was sent.
	echo time.Duration
	wall time.Duration
	// A sender that knows the ledger's time and does not lead has it in [knownTime, knownTime+knownTimeError].
	knownTime, knownTimeError time.Duration
	// ledgerTime and the following fields are 0 unless the sender leads. Those of RecentSteps also accompany knownTime.
	ledgerTime time.Duration
	// The sender's quorumClock has offset and nextOffset finalityLag and nextFinalityLag below
	// ledgerOffset, and stampOffset and maxOffset stampLead and readLead above it. nextOffset started
	// nextOffsetAge ago.
	finalityLag, nextFinalityLag, nextOffsetAge, stampLead, readLead time.Duration
	// gain is that of the sender's stepLimit.
	gain     time.Duration
	skipped  skippedTime
	lostTime time.Duration
}

func (c *Reading) listFields() [15]*time.Duration {
	return [...]*time.Duration{
		&c.elapsed, &c.echo, &c.wall, &c.knownTime, &c.knownTimeError, &c.ledgerTime,
		&c.finalityLag, &c.nextFinalityLag, &c.nextOffsetAge, &c.stampLead, &c.readLead, &c.gain,
		&c.skipped.from, &c.skipped.size, &c.lostTime,
	}
}

func (c *Reading) setSteps(steps RecentSteps) {
	c.finalityLag, c.readLead, c.skipped = steps.FinalityLag, steps.ReadLead, skippedTime{from: steps.SkippedFrom, size: steps.SkippedSize}
}

// Append appends the encoding of c.
func (c Reading) Append(frame []byte) []byte {
	for _, field := range c.listFields() {
		frame = wire.AppendUint(frame, clampDuration(*field, 0, MaxValue))
	}
	return frame
}

// ReadReading decodes a reading.
func ReadReading(reader *wire.Reader) (reading Reading) {
	for _, field := range reading.listFields() {
		*field = time.Duration(reader.Bounded(uint64(MaxValue)))
	}
	return reading
}

// offsetBounds contains the offset of a remote clock, whatever the delays of the frames were.
type offsetBounds struct {
	low, high, sampledAt time.Duration
	isKnown              bool
}

// addSample narrows the bounds. A sample outside them means that the clock jumped, and replaces them.
func (b *offsetBounds) addSample(low, high, now, driftDivisor time.Duration) {
	drift := (now - b.sampledAt) / driftDivisor
	if b.isKnown && low <= b.high+drift && high >= b.low-drift {
		low, high = max(low, b.low-drift), min(high, b.high+drift)
	}
	*b = offsetBounds{low: low, high: high, sampledAt: now, isKnown: true}
}

func (b *offsetBounds) isSampledSince(minSampledAt time.Duration) bool {
	return b.isKnown && b.sampledAt >= minSampledAt
}

// memberClock is what a replica has measured of a member's clocks.
type memberClock struct {
	wall, monotonic offsetBounds
	// ledger is the ledger's time as the member knew it in its last frame with a knownTime, or Config.SavedTime.
	ledger offsetBounds
	steps  RecentSteps
	// minSentAt is a lower bound of the local monotonic time at which the member sent its last frame.
	minSentAt time.Duration
	// leaderReading is the newest reading that the member sent as a leader.
	leaderReading Reading
	// elapsed is the member's monotonic time in its last frame, which arrived at monotonic.sampledAt.
	elapsed time.Duration
}

func (c *memberClock) addReading(reading Reading, isEchoValid bool, now time.Duration) {
	minSentAt := now - MaxSampleAge
	if isEchoValid {
		minSentAt = min(reading.echo, now)
	}
	c.elapsed, c.minSentAt = reading.elapsed, 0
	c.monotonic.addSample(reading.elapsed-now, reading.elapsed-minSentAt, now, MonotonicDriftDivisor)
	if isEchoValid {
		c.wall.addSample(reading.wall-now, reading.wall-minSentAt, now, DriftDivisor)
		c.minSentAt = minSentAt
		if reading.knownTime > 0 {
			high := min(reading.knownTime+reading.knownTimeError, MaxValue) - minSentAt
			c.ledger = offsetBounds{low: reading.knownTime - now, high: high, sampledAt: now, isKnown: true}
			c.steps = RecentSteps{
				FinalityLag: reading.finalityLag, ReadLead: reading.readLead, SkippedFrom: reading.skipped.from, SkippedSize: reading.skipped.size,
			}
		}
	}
	newest := &c.leaderReading
	if reading.ledgerTime > 0 && (reading.elapsed > newest.elapsed || reading.elapsed == newest.elapsed && reading.ledgerTime <= newest.ledgerTime) {
		*newest = reading
	}
}

// getSuspendedTime returns for how long at most the local monotonic clock has stopped since the previous
// reading, as in a suspended virtual machine. It is 0 unless reading proves a stop: no monotonic clock jumps.
// An old previous reading does not count, because the time has been corrected for a stop that others showed sooner.
func (c *memberClock) getSuspendedTime(reading Reading, now time.Duration) time.Duration {
	bounds, low := &c.monotonic, reading.elapsed-now
	if !bounds.isSampledSince(now-MaxSampleAge) || low <= bounds.high+(now-bounds.sampledAt)/MonotonicDriftDivisor {
		return 0
	}
	return low - bounds.low
}

// previousClock is kept for a late frame of incarnation, which alone would bound the time only by its delay.
type previousClock struct {
	incarnation uint64
	memberClock
}

// ChangeIncarnation precedes the change of peer.Incarnation to incarnation. Only the wall clock outlasts a restart.
func (c *Clock) ChangeIncarnation(peer *group.Member, incarnation uint64) {
	current, previous := &c.members[peer.Index], &c.previous[peer.Index]
	var next memberClock
	if incarnation == previous.incarnation {
		next = previous.memberClock
	}
	next.wall = current.wall
	*previous, *current = previousClock{peer.Incarnation, *current}, next
}

// AddReading samples the clocks of peer with a frame that has arrived at the monotonic time now. isEchoValid says
// that the frame was sent to this incarnation.
func (c *Clock) AddReading(peer *group.Member, reading Reading, isEchoValid bool, now time.Duration) {
	sampled := &c.members[peer.Index]
	if suspendedTime := sampled.getSuspendedTime(reading, now); suspendedTime > 0 {
		c.limit.allowStep(suspendedTime, now)
	}
	sampled.addReading(reading, isEchoValid, now)
}

// GetMinSentAt returns a lower bound of the local monotonic time at which peer sent its last frame.
func (c *Clock) GetMinSentAt(peer *group.Member) time.Duration {
	return c.members[peer.Index].minSentAt
}

func clampDuration(value, low, high time.Duration) time.Duration { return min(max(value, low), high) }

// ReadWallClock returns the local wall clock as a clock value.
func (c *Clock) ReadWallClock() time.Duration {
	return clampDuration(c.env.Now().Sub(time.Unix(0, 0)), 0, MaxValue)
}

// sampleOwnClock reads the wall clock between two monotonic times, so that the bounds hold even if
// the thread is preempted. It returns the later one.
func (c *Clock) sampleOwnClock() time.Duration {
	before, wallClock, now := c.env.Elapsed(), c.ReadWallClock(), c.env.Elapsed()
	c.own.wall.addSample(wallClock-now, wallClock-before, now, DriftDivisor)
	return now
}

// NewReading returns the reading for a frame to peer. isTimeChecked says whether a follower may pass its time on.
func (c *Clock) NewReading(peer *group.Member, isTimeChecked bool) Reading {
	reading := Reading{elapsed: c.env.Elapsed(), wall: c.ReadWallClock()}
	if c.members[peer.Index].monotonic.isKnown {
		held := reading.elapsed - c.members[peer.Index].monotonic.sampledAt
		reading.echo = c.members[peer.Index].elapsed + held - held/MonotonicDriftDivisor
	}
	if c.isMedian {
		reading.ledgerTime = reading.elapsed + c.ledgerOffset
		reading.nextFinalityLag = c.ledgerOffset - c.nextOffset.value
		reading.nextOffsetAge = reading.elapsed - c.nextOffset.startedAt
		reading.stampLead = c.stampOffset - c.ledgerOffset
		reading.gain, reading.lostTime = c.limit.gain, c.lostTime
		reading.setSteps(c.getRecentSteps())
	} else if isTimeChecked {
		reading.knownTime, reading.knownTimeError = reading.elapsed+c.ledgerOffset, c.stampOffset-c.ledgerOffset
		reading.setSteps(c.getRecentSteps())
	} else if saved := &c.own.ledger; saved.isKnown && !c.isKnown {
		reading.knownTime, reading.knownTimeError = reading.elapsed+saved.low, saved.high-saved.low
		reading.setSteps(c.own.steps)
	}
	return reading
}

// sortedBounds has the bounds of count wall clocks. lows and highs are sorted separately, so
// lows[i] and highs[i] contain the offset of the clock with rank i.
type sortedBounds struct {
	lows, highs [ir.MaxSigners]time.Duration
	count       int
}

// sortWallClocks returns the wall clocks sampled at or after minSampledAt, without that of
// excluded and with corrections added. Both may be nil.
func (c *Clock) sortWallClocks(
	minSampledAt time.Duration, excluded *group.Member, corrections Corrections,
) (sorted sortedBounds) {
	for _, m := range c.group.Members {
		if bounds := &c.members[m.Index].wall; m != excluded && bounds.isSampledSince(minSampledAt) {
			var correction time.Duration
			if corrections != nil {
				correction = corrections[m.Index]
			}
			sorted.lows[sorted.count] = clampDuration(bounds.low+correction, -MaxValue, MaxValue)
			sorted.highs[sorted.count] = clampDuration(bounds.high+correction, -MaxValue, MaxValue)
			sorted.count++
		}
	}
	slices.Sort(sorted.lows[:sorted.count])
	slices.Sort(sorted.highs[:sorted.count])
	return sorted
}

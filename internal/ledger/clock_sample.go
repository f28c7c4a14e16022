package ledger

import (
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// Clock values are durations since the Unix epoch. An offset is a clock value minus the local
// monotonic time, so a jump of the local wall clock does not change what is known about a peer.

const (
	// driftDivisor bounds the rate difference of two monotonic clocks: 200 parts per million.
	driftDivisor = 5000
	// maxSampleAge is the time after which a silent peer's clock counts as unknown. It is also the
	// assumed maximum delay of a frame without a valid echo.
	maxSampleAge = 3 * time.Second
	// maxClockValue, in the year 2116, keeps all clock arithmetic from overflowing.
	maxClockValue = never - 1
)

// clockReading is the clock part of a frame's header.
type clockReading struct {
	// elapsed is the sender's monotonic time.
	elapsed time.Duration
	// echo is a lower bound of the receiver's monotonic time when the frame was sent.
	echo time.Duration
	wall time.Duration
	// A sender that knows the ledger's time and does not lead has it in [knownTime, knownTime+knownTimeError].
	knownTime, knownTimeError time.Duration
	// ledgerTime and the following fields are 0 unless the sender leads.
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

func (c *clockReading) listFields() [15]*time.Duration {
	return [...]*time.Duration{
		&c.elapsed, &c.echo, &c.wall, &c.knownTime, &c.knownTimeError, &c.ledgerTime,
		&c.finalityLag, &c.nextFinalityLag, &c.nextOffsetAge, &c.stampLead, &c.readLead, &c.gain,
		&c.skipped.from, &c.skipped.size, &c.lostTime,
	}
}

func (c clockReading) append(frame []byte) []byte {
	for _, field := range c.listFields() {
		frame = wire.AppendUint(frame, clampDuration(*field, 0, maxClockValue))
	}
	return frame
}

func readClockReading(reader *wire.Reader) (reading clockReading) {
	for _, field := range reading.listFields() {
		*field = time.Duration(reader.Bounded(uint64(maxClockValue)))
	}
	return reading
}

// offsetBounds contains the offset of a remote clock, whatever the delays of the frames were.
type offsetBounds struct {
	low, high, sampledAt time.Duration
	isKnown              bool
}

// addSample narrows the bounds. A sample outside them means that the clock jumped, and replaces them.
func (b *offsetBounds) addSample(low, high, now time.Duration) {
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
	// minSentAt is a lower bound of the local monotonic time at which the member sent its last frame.
	minSentAt time.Duration
	// leaderReading is the newest reading that the member sent as a leader.
	leaderReading clockReading
	// elapsed is the member's monotonic time in its last frame, which arrived at monotonic.sampledAt.
	elapsed time.Duration
}

func (c *memberClock) addReading(reading clockReading, isEchoValid bool, now time.Duration) {
	minSentAt := now - maxSampleAge
	if isEchoValid {
		minSentAt = min(reading.echo, now)
	}
	c.elapsed, c.minSentAt = reading.elapsed, 0
	c.monotonic.addSample(reading.elapsed-now, reading.elapsed-minSentAt, now)
	if isEchoValid {
		c.wall.addSample(reading.wall-now, reading.wall-minSentAt, now)
		c.minSentAt = minSentAt
		if reading.knownTime > 0 {
			high := min(reading.knownTime+reading.knownTimeError, maxClockValue) - minSentAt
			c.ledger = offsetBounds{low: reading.knownTime - now, high: high, sampledAt: now, isKnown: true}
		}
	}
	newest := &c.leaderReading
	if reading.ledgerTime > 0 && (reading.elapsed > newest.elapsed || reading.elapsed == newest.elapsed && reading.ledgerTime <= newest.ledgerTime) {
		*newest = reading
	}
}

// getSuspendedTime returns for how long at most the local monotonic clock has stopped since the previous
// reading, as in a suspended virtual machine. It is 0 unless reading proves a stop: no monotonic clock jumps.
func (c *memberClock) getSuspendedTime(reading clockReading, now time.Duration) time.Duration {
	bounds, low := &c.monotonic, reading.elapsed-now
	if !bounds.isKnown || low <= bounds.high+(now-bounds.sampledAt)/driftDivisor {
		return 0
	}
	return low - bounds.low
}

func clampDuration(value, low, high time.Duration) time.Duration { return min(max(value, low), high) }

func (r *Replica) readWallClock() time.Duration {
	return clampDuration(r.env.Now().Sub(time.Unix(0, 0)), 0, maxClockValue)
}

// sampleOwnClock reads the wall clock between two monotonic times, so that the bounds hold even if
// the thread is preempted. It returns the later one.
func (r *Replica) sampleOwnClock() time.Duration {
	before, wallClock, now := r.env.Elapsed(), r.readWallClock(), r.env.Elapsed()
	r.self.clock.wall.addSample(wallClock-now, wallClock-before, now)
	return now
}

func (r *Replica) readClock(peer *member) clockReading {
	c := &r.clock
	reading := clockReading{elapsed: r.env.Elapsed(), wall: r.readWallClock()}
	if peer.clock.monotonic.isKnown {
		held := reading.elapsed - peer.clock.monotonic.sampledAt
		reading.echo = peer.clock.elapsed + held - held/driftDivisor
	}
	if c.isMedian {
		reading.ledgerTime = reading.elapsed + c.ledgerOffset
		reading.finalityLag = c.ledgerOffset - c.offset
		reading.nextFinalityLag = c.ledgerOffset - c.nextOffset.value
		reading.nextOffsetAge = reading.elapsed - c.nextOffset.startedAt
		reading.stampLead = c.stampOffset - c.ledgerOffset
		reading.readLead = c.maxOffset - c.ledgerOffset
		reading.gain, reading.skipped, reading.lostTime = c.limit.gain, c.skipped, c.lostTime
	} else if r.hasCheckedTime() {
		reading.knownTime, reading.knownTimeError = reading.elapsed+c.ledgerOffset, c.stampOffset-c.ledgerOffset
	} else if saved := &r.self.clock.ledger; saved.isKnown && !c.isKnown {
		reading.knownTime, reading.knownTimeError = reading.elapsed+saved.low, saved.high-saved.low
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
func (r *Replica) sortWallClocks(
	minSampledAt time.Duration, excluded *member, corrections clockCorrections,
) (sorted sortedBounds) {
	for _, m := range r.members {
		if bounds := &m.clock.wall; m != excluded && bounds.isSampledSince(minSampledAt) {
			var correction time.Duration
			if corrections != nil {
				correction = corrections[m.index]
			}
			sorted.lows[sorted.count] = clampDuration(bounds.low+correction, -maxClockValue, maxClockValue)
			sorted.highs[sorted.count] = clampDuration(bounds.high+correction, -maxClockValue, maxClockValue)
			sorted.count++
		}
	}
	slices.Sort(sorted.lows[:sorted.count])
	slices.Sort(sorted.highs[:sorted.count])
	return sorted
}

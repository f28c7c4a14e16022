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
	// maxSampleAge is the time after which a silent peer's clock no longer counts.
	maxSampleAge = 3 * time.Second
	// maxClockLead bounds how far a leader's own clock can move the quorum's time beyond what the
	// median is known to have reached. So no replica applies a block earlier than that.
	maxClockLead = 2 * time.Millisecond
	// maxClockValue, in the year 2116, keeps all clock arithmetic from overflowing.
	maxClockValue = never - 1
)

// clockReading is the clock part of a frame's header.
type clockReading struct {
	// elapsed is the sender's monotonic time.
	elapsed time.Duration
	// echo is a lower bound of the receiver's monotonic time when the frame was sent.
	echo  time.Duration
	value time.Duration
	// isQuorumTime is set by a leader. Otherwise value is the sender's wall clock.
	isQuorumTime bool
	// uncertainty is how far the median may be ahead of a leader's value.
	uncertainty time.Duration
}

func (c clockReading) append(frame []byte) []byte {
	frame = wire.AppendUint(wire.AppendUint(wire.AppendUint(frame, c.elapsed), c.echo), c.value)
	return wire.AppendUint(wire.AppendBool(frame, c.isQuorumTime), c.uncertainty)
}

func readClockReading(reader *wire.Reader) clockReading {
	read := func() time.Duration { return time.Duration(reader.Bounded(uint64(maxClockValue))) }
	return clockReading{elapsed: read(), echo: read(), value: read(), isQuorumTime: reader.Bool(), uncertainty: read()}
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

func (b *offsetBounds) isFresh(now time.Duration) bool {
	return b.isKnown && now-b.sampledAt <= maxSampleAge
}

type peerClock struct {
	wall, quorum offsetBounds
	// maxMedianOffset is an upper bound of the median's offset, from a leader's last frame.
	maxMedianOffset time.Duration
	// elapsed is the peer's monotonic time in its last frame, which arrived at receivedAt.
	elapsed, receivedAt time.Duration
	hasReading          bool
}

func (c *peerClock) addReading(reading clockReading, isEchoValid bool, now time.Duration) {
	c.elapsed = reading.elapsed
	c.receivedAt = now
	c.hasReading = true
	if !isEchoValid {
		return
	}
	low := reading.value - now
	high := reading.value - min(reading.echo, now)
	if reading.isQuorumTime {
		c.quorum.addSample(low, high, now)
		c.maxMedianOffset = min(high+reading.uncertainty, maxClockValue)
	} else {
		c.wall.addSample(low, high, now)
	}
}

// quorumClock is the ledger's time. Without new samples it continues on the monotonic clock.
type quorumClock struct {
	// offset decides finality.
	offset time.Duration
	// stampOffset, which is not less, gives a leader's block times.
	stampOffset time.Duration
	// maxOffset is an upper bound of the median's offset.
	maxOffset time.Duration
	isKnown   bool
	// isMedian is true once this replica has computed the offset as the current leader.
	isMedian bool
}

func (r *Replica) readWallClock() time.Duration {
	return min(max(r.env.Now().Sub(time.Unix(0, 0)), 0), maxClockValue)
}

func (r *Replica) readClock(peer *member) clockReading {
	reading := clockReading{elapsed: r.env.Elapsed(), isQuorumTime: r.clock.isMedian}
	if peer.clock.hasReading {
		held := reading.elapsed - peer.clock.receivedAt
		reading.echo = peer.clock.elapsed + held - held/driftDivisor
	}
	if reading.isQuorumTime {
		reading.value = min(max(reading.elapsed+r.clock.offset, 0), maxClockValue)
		reading.uncertainty = min(r.clock.maxOffset-r.clock.offset, maxClockValue)
	} else {
		reading.value = r.readWallClock()
	}
	return reading
}

// updateQuorumClock makes a follower use a lower bound of its leader's time, so that it applies no
// block before the leader may. A leader uses its own wall clock, clamped to the bounds of the
// members' median: a correct clock is exact, and a wrong one is off by at most a one-way delay.
func (r *Replica) updateQuorumClock() {
	if r.leader == nil {
		return
	}
	if r.leader != r.self {
		if bounds := &r.leader.clock.quorum; bounds.isFresh(r.env.Elapsed()) {
			r.clock = quorumClock{offset: bounds.low, maxOffset: r.leader.clock.maxMedianOffset, isKnown: true}
		}
		return
	}
	wallClock := r.readWallClock()
	now := r.env.Elapsed()
	ownOffset := wallClock - now
	var lowBuffer, highBuffer [ir.MaxSigners]time.Duration
	lows := append(lowBuffer[:0], ownOffset)
	highs := append(highBuffer[:0], ownOffset)
	for _, peer := range r.peers {
		if bounds := &peer.clock.wall; bounds.isFresh(now) {
			lows = append(lows, bounds.low)
			highs = append(highs, bounds.high)
		}
	}
	if len(lows) < r.majority {
		return
	}
	slices.Sort(lows)
	slices.Sort(highs)
	low, high := lows[(len(lows)-1)/2], highs[len(highs)/2]
	stampOffset := min(max(ownOffset, low), high)
	r.clock = quorumClock{
		offset:      min(stampOffset, low+maxClockLead),
		stampOffset: stampOffset,
		maxOffset:   high,
		isKnown:     true,
		isMedian:    true,
	}
}

func (r *Replica) getQuorumTime() time.Duration { return r.env.Elapsed() + r.clock.offset }

// getNextBlockTime rounds up, so that a block's time is not before its transactions' arrival.
func (r *Replica) getNextBlockTime() ir.Time {
	return max(ir.Time((r.env.Elapsed() + r.clock.stampOffset + time.Millisecond - 1).Milliseconds()), r.proposer.lastBlockTime)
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

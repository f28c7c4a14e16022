package relayer

import (
	"slices"
	"time"

	"github.com/fallowmere/hopgate/ir"
)

// A backlog that is delivered at once overloads the ledgers behind the link, and with them traffic that
// was not late (journal/overload.md). A link therefore starts at catchUpSpeed times the speed at which its
// sender made the batches, or minCatchUpBytesPerSecond if that is more, after a burst of pacingBurst.
const (
	catchUpSpeed             = 2.25
	minCatchUpBytesPerSecond = 32 << 10
	pacingBurst              = time.Second
)

// The speed doubles whenever a probe, which is one of the batches, becomes final on time. It starts again after a
// late one. A probe follows a start after firstProbeDelay, and a doubling after probeInterval.
const (
	firstProbeDelay, probeInterval = 3 * time.Second, 500 * time.Millisecond
	// maxProbeLag is how long after the receiver's finality delay and block interval a probe is late.
	maxProbeLag      = 500 * time.Millisecond
	maxDoublingCount = 16
	// A batch with transit gets transitSpeed instead, because the ledgers behind the receiver may be slower.
	transitSpeed = 2.7
)

// pacer spaces a link's batches.
type pacer struct {
	// nextAt is the monotonic time from which another batch may be submitted.
	nextAt             time.Duration
	lastCheckpointTime ir.Time
	isWaiting          bool
	// delayedUntil is the end of the last wait for nextAt.
	delayedUntil time.Duration

	doublingCount int
	// hasTransitSpeed is set once a batch with transit has ended a doubled speed.
	hasTransitSpeed bool
	// probeSequence is the probe that was submitted at probeAt. If it is 0, the next one is due at probeAt.
	probeSequence uint64
	probeAt       time.Duration
}

// recordBatch charges a submission of delivery.
func (p *pacer) recordBatch(delivery *ir.Delivery, now time.Duration) {
	if p.doublingCount > 0 && hasTransit(delivery) {
		p.resetSpeed(now)
		p.hasTransitSpeed = true
	}
	speed := catchUpSpeed
	if p.hasTransitSpeed {
		speed = transitSpeed
	}
	interval := min(max(delivery.Checkpoint.Time.Sub(p.lastCheckpointTime), 0), ir.Second).Std()
	cost := min(time.Duration(float64(interval)/speed),
		time.Duration(len(delivery.Body))*time.Second/minCatchUpBytesPerSecond)
	p.nextAt, p.lastCheckpointTime = max(p.nextAt, now-pacingBurst)+cost>>p.doublingCount, delivery.Checkpoint.Time
	if p.probeSequence == 0 && now >= p.probeAt {
		p.probeSequence, p.probeAt = delivery.Sequence, now
	}
}

// hasTransit reports whether the receiver forwards a packet of delivery. A probe shows nothing about the next links.
func hasTransit(delivery *ir.Delivery) bool {
	bundle, _ := ir.DecodeRawBundle(delivery.Body) // The receiver refuses a malformed body.
	return slices.ContainsFunc(bundle.Packets, func(packet ir.RawPacket) bool {
		return packet.Attempt.Path.Len() > len(packet.HopIndices)+1
	})
}

func (p *pacer) resetSpeed(now time.Duration) {
	p.doublingCount, p.probeSequence, p.probeAt = 0, 0, now+firstProbeDelay
}

// adjustSpeed takes the receiver's final sequence. probeTimeout is the time after which a probe is late.
func (p *pacer) adjustSpeed(final uint64, probeTimeout, now time.Duration) {
	switch {
	case p.probeSequence == 0:
	case final >= p.probeSequence && now <= p.probeAt+probeTimeout+tickInterval:
		if p.delayedUntil >= p.probeAt { // Otherwise the probe has not tested the present speed.
			p.doublingCount = min(p.doublingCount+1, maxDoublingCount)
		}
		p.probeSequence, p.probeAt = 0, now+probeInterval
	case now > p.probeAt+probeTimeout:
		p.resetSpeed(now)
	}
}

// adjustPacing runs after a poll of the receiver.
func (l *link) adjustPacing() {
	now, receiver := l.host.Env.Elapsed(), l.profile.To
	if !l.isActive || l.base+uint64(l.sentCount) >= l.next {
		l.pacer.resetSpeed(now)
		return
	}
	l.pacer.adjustSpeed(l.final, (receiver.FinalityDelay+receiver.BlockInterval).Std()+maxProbeLag, now)
}

// acquirePacing reports whether delivery may be submitted now. If not, advance runs again when it may.
func (l *link) acquirePacing(delivery *ir.Delivery) bool {
	now := l.host.Env.Elapsed()
	if now >= l.pacer.nextAt {
		l.pacer.recordBatch(delivery, now)
		return true
	}
	if !l.pacer.isWaiting {
		l.pacer.isWaiting, l.pacer.delayedUntil = true, l.pacer.nextAt
		l.host.Env.After(l.pacer.nextAt-now, func() {
			l.pacer.isWaiting = false
			l.advance()
		})
	}
	return false
}

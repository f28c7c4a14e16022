package relayer

import (
	"time"

	"github.com/fallowmere/hopgate/ir"
)

// A backlog that is delivered at once overloads the ledgers behind the link, and with them traffic that
// was not late (journal/overload.md). A link therefore delivers at most catchUpSpeed times as fast as its
// sender made the batches, or minCatchUpBytesPerSecond if that is more, after a burst of pacingBurst.
const (
	catchUpSpeed             = 2.25
	minCatchUpBytesPerSecond = 32 << 10
	pacingBurst              = time.Second
)

// pacer spaces a link's batches.
type pacer struct {
	// nextAt is the monotonic time from which another batch may be submitted.
	nextAt             time.Duration
	lastCheckpointTime ir.Time
	isWaiting          bool
}

// recordBatch charges a submission of delivery.
func (p *pacer) recordBatch(delivery *ir.Delivery, now time.Duration) {
	interval := min(max(delivery.Checkpoint.Time.Sub(p.lastCheckpointTime), 0), ir.Second).Std()
	cost := min(time.Duration(float64(interval)/catchUpSpeed), time.Duration(len(delivery.Body))*time.Second/minCatchUpBytesPerSecond)
	p.nextAt, p.lastCheckpointTime = max(p.nextAt, now-pacingBurst)+cost, delivery.Checkpoint.Time
}

// acquirePacing reports whether delivery may be submitted now. If not, advance runs again when it may.
func (l *link) acquirePacing(delivery *ir.Delivery) bool {
	now := l.host.Env.Elapsed()
	if now >= l.pacer.nextAt {
		l.pacer.recordBatch(delivery, now)
		return true
	}
	if !l.pacer.isWaiting {
		l.pacer.isWaiting = true
		l.host.Env.After(l.pacer.nextAt-now, func() {
			l.pacer.isWaiting = false
			l.advance()
		})
	}
	return false
}

package client

import (
	"cmp"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/ir"
)

// A rate limit refuses single messages of an applied transaction. The ledger then also refuses the messages of their
// ordered channels that are in flight, or for a link's limit those of their streams. The producer waits for those
// answers, and sends all of them again.
// The functions of this file need Producer.mutex.

const rateLimitedResendDelay = 100 * time.Millisecond

// throttle is a producer's state under a rate limit.
type throttle struct {
	// refused has the messages that return to the queue once the window is empty, and channels their channels.
	refused  []*operation
	channels map[channelKey]bool
	// lastRefusal is that of the last entry of refused.
	lastRefusal *ir.Error
	// rate bounds the messages per second to destinations, unless it is 0. It last changed at adjustedAt.
	rate       int
	adjustedAt time.Time
	// destinations has those of the messages that were refused since rate was last 0.
	destinations destinationSet
	// nextLimitedAt is when rate allows more messages to destinations.
	nextLimitedAt time.Time
	// nextBatchAt is when the ledger's own limit allows another transaction.
	nextBatchAt time.Time
	// hasLinkShareRefusal is set from the first such refusal on. The messages that queue behind one can exceed the
	// ledger's limit although the calls of Send did not, so the producer then paces and repeats unordered ones too.
	hasLinkShareRefusal bool
}

func (t *throttle) addRefused(key channelKey, refused *operation, refusal *ir.Error) {
	if t.channels == nil {
		t.channels = map[channelKey]bool{}
	}
	t.refused, t.channels[key], t.lastRefusal = append(t.refused, refused), true, refusal
}

func (t *throttle) takeRefused() []*operation {
	refused := t.refused
	t.refused, t.channels = nil, nil
	return refused
}

// getRateLimit returns 0 if the ledger has no limit, or if each sender of the producer waits for its own result.
func (p *Producer) getRateLimit() int {
	if !p.options.keepsChannelOrder {
		return 0
	}
	return int(p.client.Registry().GetLedger(p.ledger).RateLimit)
}

// getMaxBatchLength leaves half of a burst of one second at the ledger's limit to jitter.
func (p *Producer) getMaxBatchLength() int {
	return min(cmp.Or((p.getRateLimit()+1)/2, ir.MaxOperations), ir.MaxOperations)
}

// chargeSendRate delays the messages after batch, which starts at now.
func (p *Producer) chargeSendRate(batch *transaction, now time.Time) {
	t := &p.throttle
	if t.rate > 0 {
		if count := t.destinations.countOperations(batch.Operations); count > 0 {
			t.nextLimitedAt = getLaterTime(now, t.nextLimitedAt).Add(time.Duration(count) * time.Second / time.Duration(t.rate))
		}
	}
	if limit := p.getRateLimit(); limit > 0 && (t.hasLinkShareRefusal || slices.ContainsFunc(batch.Operations, isOrderedSend)) {
		t.nextBatchAt = now.Add(time.Duration(len(batch.Operations)) * time.Second / time.Duration(limit))
	}
}

// getMaxLinkRate returns the highest rate limit of any link, or 0.
func (c *Client) getMaxLinkRate() (rate int) {
	for _, link := range c.Registry().Records().Links {
		rate = max(rate, int(link.RateLimit))
	}
	return rate
}

// adjustSendRate halves the rate after a refusal, and doubles it once a round trip has had none.
func (p *Producer) adjustSendRate(isRefused bool) {
	t := &p.throttle
	if !isRefused && (t.rate == 0 ||
		time.Since(t.adjustedAt) < p.client.Registry().GetLedger(p.ledger).FinalityDelay.Std()+time.Second) {
		return
	}
	maxRate := cmp.Or(p.getRateLimit(), p.client.getMaxLinkRate(), ir.MaxOperations)
	if t.adjustedAt = time.Now(); isRefused {
		t.rate = (cmp.Or(t.rate, maxRate) + 1) / 2
	} else if t.rate *= 2; t.rate > 2*maxRate {
		t.rate, t.destinations = 0, nil
	}
}

func isOrderedSend(value ir.Operation) bool {
	_, isOrdered := getChannelKey(0, value)
	return isOrdered
}

// awaitsRefusals reports whether the next transaction must wait until the window is empty.
func (p *Producer) awaitsRefusals() bool {
	return len(p.window.transactions) > 0 && (len(p.throttle.refused) > 0 || p.window.hasFence)
}

// requeueRateLimited adapts the rate, and returns the refused messages to the queue if the window is empty.
func (p *Producer) requeueRateLimited() {
	t, isEmpty := &p.throttle, len(p.window.transactions) == 0
	if len(t.refused) == 0 {
		p.adjustSendRate(false)
		return
	}
	if !isEmpty {
		return
	}
	refused := t.takeRefused()
	if p.queue.requeueOperations(refused); t.lastRefusal.Code != ir.CodeRateLimited {
		return // See isFencedByOtherChannel.
	}
	p.adjustSendRate(true)
	if t.destinations == nil {
		t.destinations = destinationSet{}
	}
	for _, requeued := range refused {
		t.destinations[requeued.value.(*ir.Send).Destination] = true
	}
	p.window.overload = &replicaError{cause: t.lastRefusal, answered: true}
	p.window.resumeAt = time.Now().Add(rateLimitedResendDelay)
}

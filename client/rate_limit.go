package client

import (
	"cmp"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/ir"
)

// A rate limit refuses single messages of an applied transaction. The ledger then also refuses the messages of their
// ordered channels that are in flight. The producer waits for those answers, and sends all of them again.
// The functions of this file need Producer.mutex.

const (
	minThrottledBatchLength = 16
	rateLimitedResendDelay  = 100 * time.Millisecond
)

// throttle is a producer's state under a rate limit.
type throttle struct {
	// refused has the ordered messages that return to the queue once the window is empty, and channels their channels.
	refused  []*operation
	channels map[channelKey]bool
	// maxBatchLength bounds the operations in flight after a refusal, unless it is 0.
	maxBatchLength int
	// isDraining is set from the stop of a channel until the window is empty, because it may hold more refusals.
	isDraining bool
}

func (t *throttle) addRefused(key channelKey, refused *operation) {
	if t.channels == nil {
		t.channels = map[channelKey]bool{}
	}
	t.refused, t.channels[key] = append(t.refused, refused), true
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

func (p *Producer) getMaxBatchLength() int {
	return min(cmp.Or(p.getRateLimit(), ir.MaxOperations), cmp.Or(p.throttle.maxBatchLength, ir.MaxOperations))
}

func isOrderedSend(value ir.Operation) bool {
	_, isOrdered := getChannelKey(0, value)
	return isOrdered
}

// awaitsOrderedResult reports whether the next transaction must wait for the answer to the last one. It does so under
// a ledger's known limit even before a refusal, because a ledger below rules version 3 would save past one.
func (p *Producer) awaitsOrderedResult() bool {
	transactions := p.window.transactions
	if len(transactions) == 0 {
		return false
	}
	return len(p.throttle.refused) > 0 || p.throttle.maxBatchLength > 0 || p.throttle.isDraining ||
		p.getRateLimit() > 0 && slices.ContainsFunc(transactions[len(transactions)-1].Operations, isOrderedSend)
}

// requeueRateLimited returns the refused messages to the queue if the window is empty, and adapts the batch length.
func (p *Producer) requeueRateLimited() {
	if len(p.window.transactions) > 0 {
		return
	}
	t := &p.throttle
	t.isDraining = false
	refused := t.takeRefused()
	if len(refused) == 0 {
		if t.maxBatchLength = min(2*t.maxBatchLength, ir.MaxOperations); len(p.queue) == 0 {
			t.maxBatchLength = 0
		}
		return
	}
	savedCount := t.maxBatchLength - len(refused)
	t.maxBatchLength = min(max(2*savedCount, minThrottledBatchLength), ir.MaxOperations)
	for _, requeued := range refused {
		p.queueBytes += requeued.size
	}
	p.queue = slices.Concat(refused, p.queue)
	p.window.overload = &replicaError{cause: refused[0].result.Err, answered: true}
	p.window.resumeAt = time.Now().Add(rateLimitedResendDelay)
	p.failStoppedOperations()
}

// failRateLimited ends the refused messages if they cannot be sent again in order.
func (p *Producer) failRateLimited() {
	if refused := p.throttle.takeRefused(); len(refused) > 0 {
		p.recordResults(refused, nil, refused[0].err)
	}
}

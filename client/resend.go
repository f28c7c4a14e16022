package client

import (
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/timeutil"
	"github.com/fallowmere/hopgate/ir"
)

// A sender that was told ErrUnknownFate never gets the refusal of the resubmission. If that refusal is transient, the
// client sends the ordered message again in a new transaction, so that its channel does not skip it.

// listResendableChannels returns the ordered channels of abandoned whose messages may be sent again. It needs
// Producer.mutex. An idempotency key is excluded because its repeat returns the stored refusal, and a channel with an
// earlier refusal because a resend would skip that message.
func (p *Producer) listResendableChannels(abandoned []*transaction) map[channelKey]bool {
	if p.options.keyCreatedAt != 0 || p.options.ContinueAfterRefusal {
		return nil
	}
	channels := map[channelKey]bool{}
	for _, candidate := range abandoned {
		for index, value := range candidate.Operations {
			key, isOrdered := getChannelKey(p.ledger, value)
			if _, isListed := channels[key]; !isListed {
				channels[key] = isOrdered && p.stops[key] == nil && !p.throttle.channels[key]
			}
			if candidate.results != nil && candidate.results[index].Err.IsTransientRefusal() {
				channels[key] = false // The sender gets this refusal.
			}
		}
	}
	return channels
}

// selectRefusedMessages returns, for each ordered channel, the messages of transactions with a transient refusal that
// follow the last one that may be saved.
func selectRefusedMessages(ledger ir.LedgerID, transactions []*transaction) map[channelKey][]*operation {
	refused := map[channelKey][]*operation{}
	for _, final := range transactions {
		for index, value := range final.Operations {
			switch key, isOrdered := getChannelKey(ledger, value); {
			case !isOrdered:
			case final.results == nil || final.results[index].Err == nil:
				delete(refused, key)
			case final.results[index].Err.IsTransientRefusal():
				message := &operation{value: value, size: getSizeBound(value), result: final.results[index]}
				refused[key] = append(refused[key], message)
			}
		}
	}
	return refused
}

// startResend blocks the channel with key until none of its messages has a transient refusal.
func (c *Client) startResend(key channelKey, messages []*operation) {
	release := c.barriers.blockChannels(key)
	barrier := c.barriers.findBarrier(key.Source, messages[0].value)
	builder := c.newProducer(key.Source, newProducerID(), ProducerOptions{}) // It does not run.
	go func() {
		defer func() {
			if barrier.refusal.Store(nil); c.lifetime.Err() == nil {
				release()
			}
		}()
		for maxCount := 1; len(messages) > 0 && c.lifetime.Err() == nil; {
			builder.queue = messages[:min(maxCount, len(messages))]
			batch := builder.takeBatch(time.Now())
			builder.window.push(batch)
			final := c.awaitFinalFates(key.Source, builder.window.transactions)
			builder.window.transactions = nil // The next transaction acknowledges batch.
			refused := selectRefusedMessages(key.Source, final)[key]
			messages = slices.Concat(refused, messages[len(batch.Operations):])
			maxCount = max(2*(len(batch.Operations)-len(refused)), 1)
			if final[0].results != nil && len(refused) < len(batch.Operations) {
				c.barriers.resentAt.Store(key.Source, time.Now())
			}
			switch {
			case final[0].results == nil:
				return // The remaining messages would skip those of batch.
			case len(refused) == 0:
				barrier.refusal.Store(nil)
			default:
				barrier.refusal.Store(refused[0].result.Err)
				timeutil.Sleep(c.lifetime, maxResendDelay)
			}
		}
	}()
}

// recordResendProgress advances progressAt to the last progress of the ledger's resends, if p only waits for a
// barrier. Resends share streams, so that of any channel counts. It needs Producer.mutex.
func (p *Producer) recordResendProgress() {
	isBlocked := len(p.window.transactions) == 0 && len(p.queue) > 0 && p.queue[0].barrier.isActive()
	if !isBlocked || !p.options.keepsChannelOrder { // RequestTimeout bounds the whole of Client.Send.
		return
	}
	stored, _ := p.client.barriers.resentAt.Load(p.ledger)
	if resentAt, exists := stored.(time.Time); exists && resentAt.After(p.progressAt) {
		p.progressAt = resentAt
	}
}

// stopBlockedChannel stops the channel of the first queued message while the ledger refuses the resend before it for
// another reason than a rate limit. That message would otherwise delay the other channels until StallTimeout.
func (p *Producer) stopBlockedChannel() {
	p.mutex.Lock()
	queuedCount := len(p.queue)
	if p.options.keepsChannelOrder && queuedCount > 0 && p.queue[0].barrier.isActive() {
		if refusal := p.queue[0].barrier.refusal.Load(); refusal != nil && refusal.Code != ir.CodeRateLimited {
			key, _ := getChannelKey(p.ledger, p.queue[0].value)
			p.stopChannel(key, refusal)
			p.failStoppedOperations()
		}
	}
	hasFailures := len(p.queue) < queuedCount
	p.mutex.Unlock()
	if hasFailures {
		p.wakeTransmitter()
		p.reportResults()
	}
}

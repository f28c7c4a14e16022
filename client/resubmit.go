package client

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/timeutil"
	"github.com/fallowmere/hopgate/ir"
)

// maxConcurrentResubmissions bounds the streams that a client uses for abandoned transactions of one ledger, outside
// its keyedLimit.
const maxConcurrentResubmissions = 64

// minProducerRetention is ir.ProducerRetention minus a margin for an error in the estimate of a ledger's time.
const minProducerRetention = ir.ProducerRetention - ir.Hour

// startResubmission blocks the channels of the ordered messages in an abandoned window that ledger can still save.
// A delayed transmission stays valid, and the ledger orders it only within its producer ID. So the client submits the
// same transactions in the background, and unblocks the channels once the ledger has applied or excluded them.
func (c *Client) startResubmission(
	ledger ir.LedgerID, abandoned []*transaction, resendable map[channelKey]bool, isKeyed bool,
) {
	channels, count := map[channelKey]bool{}, 0
	for index, candidate := range abandoned {
		if candidate.unrefusedCount == 0 {
			break // Its sequence stays unused, so no later transaction can be applied.
		}
		for _, value := range candidate.Operations {
			if key, isOrdered := getChannelKey(ledger, value); isOrdered {
				channels[key], count = true, index+1
			}
		}
	}
	if count == 0 {
		return
	}
	release := c.barriers.blockChannels(slices.Collect(maps.Keys(channels))...)
	go func() {
		final := c.awaitFinalFates(ledger, abandoned[:count], isKeyed)
		if c.lifetime.Err() != nil {
			return
		}
		for index := range final {
			final[index].isFenced = abandoned[index].isFenced
		}
		refused, gaps := selectRefusedMessages(ledger, final)
		var keyProducer ir.ProducerID
		if isKeyed { // A new transaction would get the key's stored refusal, or save a pruned key's message again.
			keyProducer = final[0].Producer
		}
		for key, messages := range refused {
			if isKeyed || !resendable[key] {
				gaps[key] = messages[0].result.Err
				delete(refused, key)
			}
		}
		if resendable == nil {
			clear(gaps)
		}
		c.startResends(refused)
		c.barriers.addGaps(gaps, keyProducer)
		if isKeyed && final[0].results != nil {
			c.barriers.findBarrier(ledger, final[0].Operations[0]).keyedAnswers.Store(keyProducer, final[0])
		}
		release()
	}()
}

// awaitFinalFates submits transactions until ledger has applied or excluded them, or the client is closed. It returns
// copies of them, each with results or a refusal.
func (c *Client) awaitFinalFates(ledger ir.LedgerID, transactions []*transaction, isKeyed bool) []*transaction {
	validUntil := transactions[len(transactions)-1].ValidUntil
	for hasExpired := false; ; {
		release := c.acquireResubmissionSlot(ledger, transactions[0].size, isKeyed)
		copies, err := c.resubmitTransactions(ledger, transactions)
		release(err)
		switch {
		case ir.GetCode(err) == ir.CodeTransactionExpired && !hasExpired:
			// That leader may have been deposed before the expiry. The next stream confirms a leader after it.
			hasExpired = true
		case isFateFinal(err, validUntil, c.clocks.estimateTime(ledger)) || c.lifetime.Err() != nil:
			c.recordFinalRefusal(ledger, copies, err)
			return copies
		default:
			timeutil.Sleep(c.lifetime, maxResendDelay)
		}
	}
}

// recordFinalRefusal sets the refusal of the transactions without results, whose resubmission ended with err.
func (c *Client) recordFinalRefusal(ledger ir.LedgerID, transactions []*transaction, err error) {
	// While the ledger retains a producer, it answers an applied transaction even after its ValidUntil.
	isExcluded, maxTime := ir.GetCode(err) == ir.CodeTransactionExpired, c.clocks.estimateMaxTime(ledger)
	for _, final := range transactions {
		if final.results != nil {
			continue
		}
		if isExcluded = isExcluded && maxTime < final.ValidUntil.Add(minProducerRetention); isExcluded {
			final.unrefusedCount = 0
		}
		switch final.refusal = ir.AsError(err, ir.CodeInternal); final.refusal.Code {
		case ir.CodeTransactionExpired, ir.CodeIdempotencyConflict, ir.CodePruned, ir.CodeRolledBack:
		default:
			final.refusal = ir.Errorf(ir.CodeTransactionExpired, "it was refused until its expiry: %v", final.refusal)
		}
	}
}

// isFateFinal reports whether err, the result of a resubmission, excludes that an earlier transmission is applied
// after a transaction that is signed from now on.
func isFateFinal(err error, validUntil, now ir.Time) bool {
	if !errors.Is(err, ErrUnknownFate) {
		return true
	}
	switch ir.GetCode(err) {
	case ir.CodeTransactionExpired, ir.CodeIdempotencyConflict, ir.CodePruned:
		return true
	case ir.CodeRolledBack:
		// A restored ledger refuses the producer for longer than its transactions are valid.
		return true
	}
	return !isUnreachable(err) && now.Sub(validUntil).Std() > maxKeyClockSkew
}

// acquireResubmissionSlot waits until a resubmission may open a stream. A keyed one, of size bytes, prefers
// capacity of the keyedLimit. It must not wait for that alone, because the writes that hold it may wait for its barrier.
func (c *Client) acquireResubmissionSlot(ledger ir.LedgerID, size int, isKeyed bool) (release func(error)) {
	stored, _ := c.resubmissionSlots.LoadOrStore(ledger, make(chan struct{}, maxConcurrentResubmissions))
	slots := stored.(chan struct{})
	if isKeyed {
		return c.getKeyedLimit(ledger).acquireCapacityOrSlot(size, slots)
	}
	slots <- struct{}{}
	return func(error) { <-slots }
}

// resubmitTransactions submits copies of transactions with consecutive sequences. lastErr is the last unknown fate.
func (c *Client) resubmitTransactions(
	ledger ir.LedgerID, transactions []*transaction,
) (copies []*transaction, lastErr error) {
	p := c.newProducer(ledger, transactions[0].Producer, ProducerOptions{StallTimeout: c.config.RequestTimeout})
	p.isResubmission, p.progressAt = true, time.Now()
	observer := &operation{done: func(_ ir.OperationResult, err error) {
		if errors.Is(err, ErrUnknownFate) {
			lastErr = err
		}
	}}
	for _, abandoned := range transactions {
		p.window.transactions = append(p.window.transactions, &transaction{
			ClientTransaction: abandoned.ClientTransaction,
			operations:        slices.Repeat([]*operation{observer}, len(abandoned.Operations)),
			unrefusedCount:    1,
		})
		p.acceptedCount += uint64(len(abandoned.Operations))
	}
	copies = slices.Clone(p.window.transactions)
	go p.run()
	_ = p.Close(c.lifetime) // observer gets the error.
	return copies, lastErr
}

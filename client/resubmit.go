package client

import (
	"errors"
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

// startResubmission begins the recovery of the ordered messages of unknown fate in an abandoned window. A delayed
// transmission stays valid, and the ledger orders it only within its producer ID. So the client submits the same
// transactions in the background, until the ledger has applied or excluded them.
func (p *Producer) startResubmission(abandoned []*transaction) {
	c, ledger, keyProducer := p.client, p.ledger, p.options.keyProducer
	recoveries, count := map[channelKey]func(){}, 0
	for index, candidate := range abandoned {
		for operationIndex, value := range candidate.Operations {
			if key, isOrdered := getChannelKey(ledger, value); isOrdered && !candidate.hasKnownFate[operationIndex] {
				if count = index + 1; recoveries[key] == nil {
					recoveries[key] = c.channels.beginRecovery(key)
				}
			}
		}
	}
	if count == 0 {
		return
	}
	go func() {
		isKeyed := keyProducer != ir.ProducerID{}
		final := c.awaitFinalFates(ledger, abandoned[:count], isKeyed)
		if c.lifetime.Err() != nil {
			return
		}
		if !p.options.keepsChannelOrder {
			c.addKeyGaps(ledger, final)
		}
		if !p.options.ContinueAfterRefusal {
			refused, gaps := selectRefusedMessages(ledger, final, isKeyed)
			c.startResends(refused)
			c.channels.addGaps(gaps, keyProducer)
		}
		for key, endRecovery := range recoveries {
			if isKeyed && final[0].results != nil {
				c.channels.updateChannel(key, func(entry *channelEntry) { entry.addKeyedAnswer(final[0]) })
			}
			endRecovery()
		}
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
// capacity of the keyedLimit. It must not wait for that alone, because the writes that hold it may wait for its recovery.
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
	recordError := func(_ ir.OperationResult, err error) {
		if errors.Is(err, ErrUnknownFate) {
			lastErr = err
		}
	}
	for _, abandoned := range transactions {
		copied := &transaction{ClientTransaction: abandoned.ClientTransaction, unrefusedCount: 1}
		for range abandoned.Operations {
			copied.operations = append(copied.operations, &operation{done: recordError})
		}
		p.window.transactions = append(p.window.transactions, copied)
		p.acceptedCount += uint64(len(abandoned.Operations))
	}
	copies = slices.Clone(p.window.transactions)
	go p.run()
	_ = p.Close(c.lifetime) // recordError gets the error.
	for index, copied := range copies {
		copied.hasKnownFate = transactions[index].hasKnownFate
	}
	return copies, lastErr
}

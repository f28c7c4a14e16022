package client

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/timeutil"
	"github.com/fallowmere/hopgate/ir"
)

// maxConcurrentResubmissions bounds the streams that a client uses for abandoned transactions.
const maxConcurrentResubmissions = 64

// startResubmission blocks the channels of the ordered messages in an abandoned window that ledger can still save.
// A delayed transmission stays valid, and the ledger orders it only within its producer ID. So the client submits the
// same transactions in the background, and unblocks the channels once the ledger has applied or excluded them.
func (c *Client) startResubmission(ledger ir.LedgerID, abandoned []*transaction, resendable map[channelKey]bool) {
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
		for key, messages := range selectRefusedMessages(ledger, c.awaitFinalFates(ledger, abandoned[:count])) {
			if resendable[key] {
				c.startResend(key, messages)
			}
		}
		if c.lifetime.Err() == nil {
			release()
		}
	}()
}

// awaitFinalFates submits transactions until ledger has applied or excluded them, or the client is closed. It returns
// copies of them, with results if they were answered.
func (c *Client) awaitFinalFates(ledger ir.LedgerID, transactions []*transaction) []*transaction {
	validUntil := transactions[len(transactions)-1].ValidUntil
	for {
		copies, err := c.resubmitTransactions(ledger, transactions)
		if isFateFinal(err, validUntil, c.clocks.estimateTime(ledger)) || c.lifetime.Err() != nil {
			return copies
		}
		timeutil.Sleep(c.lifetime, maxResendDelay)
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

// resubmitTransactions submits copies of transactions with consecutive sequences. lastErr is the last operation's.
func (c *Client) resubmitTransactions(
	ledger ir.LedgerID, transactions []*transaction,
) (copies []*transaction, lastErr error) {
	c.resubmissionSlots <- struct{}{}
	defer func() { <-c.resubmissionSlots }()
	p := c.newProducer(ledger, transactions[0].Producer, ProducerOptions{StallTimeout: c.config.RequestTimeout})
	p.isResubmission, p.progressAt = true, time.Now()
	observer := &operation{done: func(_ ir.OperationResult, err error) { lastErr = err }}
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

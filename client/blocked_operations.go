package client

import (
	"context"
	"reflect"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/ir"
)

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
	// The refusal may be outdated for p.queue[0], which then needs the next answer.
	if refusal := p.queue[0].barrier.refusal.Load(); refusal != nil && refusal.receivedAt.After(p.progressAt) {
		p.progressAt = refusal.receivedAt
	}
}

// failBlockedOperations fails the queued messages that follow a gap or a refused resend, if the first one does. They
// would otherwise delay the other channels until StallTimeout. It needs Producer.mutex.
func (p *Producer) failBlockedOperations() {
	if len(p.queue) == 0 || !p.queue[0].barrier.isActive() {
		return
	}
	if first := p.queue[0]; first.barrier.gap.Load() == nil && getBarrierError(first, nil) == nil {
		return
	}
	gaps := map[*channelBarrier]*channelGap{}
	p.queue = slices.DeleteFunc(p.queue, func(queued *operation) bool {
		if queued.barrier == nil {
			return false
		}
		if _, isTaken := gaps[queued.barrier]; !isTaken {
			gaps[queued.barrier] = queued.barrier.takeGap(ir.ProducerID{})
		}
		err := getBarrierError(queued, gaps[queued.barrier])
		if err == nil {
			return false
		}
		if key, _ := getChannelKey(p.ledger, queued.value); p.options.keepsChannelOrder {
			gap := gaps[queued.barrier]
			p.stopChannel(key, err, gap != nil && (!queued.precedesUnknownFate || !gap.followsRefusal()))
		}
		queued.err, queued.isFinal = err, true
		p.queueBytes -= queued.size
		p.blockedFailures = append(p.blockedFailures, queued)
		return true
	})
	p.failStoppedOperations()
}

// reportBlockedFailures calls the callbacks that failBlockedOperations has made due.
func (p *Producer) reportBlockedFailures() {
	p.mutex.Lock()
	failed := p.blockedFailures
	p.blockedFailures = nil
	p.mutex.Unlock()
	switch {
	case len(failed) == 0:
	case p.options.keepsChannelOrder:
		p.reportResults()
	default:
		p.runCallbacks(failed, func(index int) (ir.OperationResult, error) {
			return ir.OperationResult{}, failed[index].err
		})
	}
}

// getBarrierError returns the error of blocked, or nil if it may wait. gap is that of its barrier, or nil. A refusal
// from before blocked was accepted may be outdated, so it only starts the next resend early.
func getBarrierError(blocked *operation, gap *channelGap) *ir.Error {
	if gap != nil {
		return gap.causes[0].err
	}
	refusal := blocked.barrier.refusal.Load()
	if refusal == nil {
		return nil
	}
	if !refusal.signedAt.After(blocked.blockedAt) {
		refusal.cancelDelay()
		return nil
	}
	return ir.Errorf(refusal.err.Code,
		"not sent, because the resend of an earlier message of its ordered channel was refused: %s", refusal.err.Detail)
}

// awaitBarrier waits, without a stream, until the barrier of value's channel admits value. In the shared producer,
// value would delay the writes that follow it. keyProducer is zero without an idempotency key. The results are nil
// unless a resubmission of value under that key gets them meanwhile.
func (c *Client) awaitBarrier(
	ctx context.Context, ledger ir.LedgerID, value ir.Operation, keyProducer ir.ProducerID,
) (results []ir.OperationResult, err error) {
	barrier := c.barriers.findBarrier(ledger, value)
	if barrier == nil {
		return nil, nil
	}
	earlierAnswer, _ := barrier.keyedAnswers.Load(keyProducer) // A restore may have outdated it.
	err = c.waitAtBarrier(ctx, ledger, barrier, func(blocked *operation) (bool, *ir.Error) {
		if err := getBarrierError(blocked, barrier.takeGap(keyProducer)); err != nil {
			return false, err
		}
		// A resubmission stores its answer before it releases the barrier.
		isAdmitted := !barrier.isActive() || barrier.admitsRepeat(keyProducer)
		if answer, _ := barrier.keyedAnswers.Load(keyProducer); answer != earlierAnswer {
			if final := answer.(*transaction); reflect.DeepEqual(final.Operations[0], value) {
				results = final.results
			}
		}
		return isAdmitted || results != nil, nil
	})
	return results, err
}

// awaitResubmissions waits until the resubmissions and resends that block a channel of ledger have ended.
func (c *Client) awaitResubmissions(ctx context.Context, ledger ir.LedgerID) error {
	for _, barrier := range c.barriers.listBarriers(ledger) {
		if err := c.waitAtBarrier(ctx, ledger, barrier, func(blocked *operation) (bool, *ir.Error) {
			if !barrier.isActive() || barrier.referenceCount.Load() == 1 && barrier.gap.Load() != nil {
				return true, nil
			}
			return false, getBarrierError(blocked, nil)
		}); err != nil {
			return err
		}
	}
	return nil
}

// waitAtBarrier calls checkCondition after each change of barrier, until it returns true or an error, or until the
// request timeout.
func (c *Client) waitAtBarrier(
	ctx context.Context, ledger ir.LedgerID, barrier *channelBarrier,
	checkCondition func(blocked *operation) (bool, *ir.Error),
) error {
	blocked, record := &operation{barrier: barrier, blockedAt: time.Now()}, c.Registry().GetLedger(ledger)
	timeout := time.After(c.config.RequestTimeout + record.FinalityDelay.Std())
	for {
		changed := barrier.watchChanges()
		switch isDone, err := checkCondition(blocked); {
		case err != nil:
			return err
		case isDone:
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return blocked.explainUnsent(ctx.Err())
		case <-c.lifetime.Done():
			return errClosed
		case <-timeout:
			return blocked.explainUnsent(ir.Errorf(ir.CodeUnavailable,
				"ledger %s has not saved that message within the request timeout", record.Name))
		}
	}
}

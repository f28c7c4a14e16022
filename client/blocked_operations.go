package client

import (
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

// failBlockedOperations fails the queued messages that follow a gap or a refused resend, if a barrier blocks the queue.
// They would otherwise delay the other channels until StallTimeout.
func (p *Producer) failBlockedOperations() {
	failed := p.takeBlockedOperations()
	if len(failed) == 0 {
		return
	}
	p.wakeTransmitter()
	if p.options.keepsChannelOrder {
		p.reportResults()
		return
	}
	p.runCallbacks(failed, func(index int) (ir.OperationResult, error) {
		return ir.OperationResult{}, failed[index].err
	})
}

// takeBlockedOperations removes and returns the operations that fail, and removes the gaps that they report.
func (p *Producer) takeBlockedOperations() (failed []*operation) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.queue) == 0 || !p.queue[0].barrier.isActive() {
		return nil
	}
	gaps := map[*channelBarrier]*channelGap{}
	p.queue = slices.DeleteFunc(p.queue, func(queued *operation) bool {
		if queued.barrier == nil {
			return false
		}
		if _, isTaken := gaps[queued.barrier]; !isTaken {
			gaps[queued.barrier] = queued.barrier.takeGap()
		}
		err := p.getBarrierError(queued, gaps[queued.barrier])
		if err == nil {
			return false
		}
		key, _ := getChannelKey(p.ledger, queued.value)
		p.stopChannel(key, err)
		queued.err, queued.isFinal = err, true
		p.queueBytes -= queued.size
		failed = append(failed, queued)
		return true
	})
	if len(failed) > 0 {
		p.failStoppedOperations()
	}
	return failed
}

// getBarrierError returns the error of queued, or nil if it may wait. gap is that of its barrier, or nil.
func (p *Producer) getBarrierError(queued *operation, gap *channelGap) *ir.Error {
	if gap != nil && !p.client.isReconciled(p.ledger, gap.err, queued.barrier.createdAt) {
		return gap.err
	}
	refusal := queued.barrier.refusal.Load()
	if p.options.keepsChannelOrder && refusal != nil && refusal.signedAt.After(queued.blockedAt) {
		return ir.Errorf(refusal.err.Code,
			"not sent, because the resend of an earlier message of its ordered channel was refused: %s",
			refusal.err.Detail)
	}
	return nil
}

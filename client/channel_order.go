package client

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/fallowmere/hopgate/ir"
)

// This file connects the operations of a producer with keepsChannelOrder to the state machines of their channels.
// The methods of Producer need its mutex.

// acceptInOrder adds accepted, the next operation, to its ordered channel, or returns that channel's error.
func (p *Producer) acceptInOrder(accepted *operation) error {
	var refusal *ir.Error
	if key, isOrdered := getChannelKey(p.ledger, accepted.value); isOrdered {
		p.client.channels.updateChannel(key, func(entry *channelEntry) {
			accepted.channel = entry
			accepted.message, refusal = entry.Accept(&p.sender, p.acceptedCount+1)
		})
	}
	if refusal != nil {
		return refusal
	}
	p.unreported = append(p.unreported, accepted)
	return nil
}

// withChannel calls access under the mutex of the channels, if accessed has a channel.
func (p *Producer) withChannel(accessed *operation, access func()) {
	if accessed.channel != nil {
		p.client.channels.mutex.Lock()
		defer p.client.channels.mutex.Unlock()
		access()
	}
}

// admitOperation reports whether queued may enter batch now, and if so records that it does. It is the only way into a
// transaction, so the order of a channel depends on no retry path: one that misplaces a message can only delay the later ones.
func (p *Producer) admitOperation(queued *operation, batch *transaction) bool {
	isAdmitted := true
	p.withChannel(queued, func() {
		if isAdmitted, _ = queued.message.Admit(); isAdmitted && !p.followsPredecessor(queued, batch) {
			isAdmitted = false
		} else if isAdmitted {
			// Rules version 4 has both scopes and fences for every refusal. Version 3 fences only transient ones.
			queued.message.Transmit(p.ledgerScope.isSet)
		} else {
			queued.channel.expediteResend()
		}
	})
	return isAdmitted
}

// followsPredecessor reports whether the ledger can save queued, in batch, only after the previous message of its channel.
// If that one has an error as its result, the state of the channel decides instead.
func (p *Producer) followsPredecessor(queued *operation, batch *transaction) bool {
	index := queued.message.GetPredecessorIndex()
	if index == 0 {
		return true
	}
	predecessor := p.unreported[len(p.unreported)-1-int(p.acceptedCount-index)]
	ahead := predecessor.transaction
	return predecessor.isFinal || ahead != nil && (ahead == batch || p.window.containsTransaction(ahead) && !p.window.hasFence)
}

// failQueuedOperations removes the queued messages for which their channel has an error, if it has one for the first
// message to any destination.
func (p *Producer) failQueuedOperations() {
	for head := range p.queue.iterateHeads() {
		if p.getChannelError(head) != nil {
			p.queue.removeOperations(func(queued *operation) bool {
				if err := p.getChannelError(queued); err != nil {
					p.finishOperation(queued, ir.OperationResult{}, err)
				}
				return queued.isFinal
			})
			return
		}
	}
}

func (p *Producer) getChannelError(queued *operation) (err *ir.Error) {
	p.withChannel(queued, func() { _, err = queued.message.Admit() })
	return err
}

// finishOperation sets the arguments of the callback of final. An error without an effect stops its channel.
func (p *Producer) finishOperation(final *operation, result ir.OperationResult, err error) {
	final.result, final.err, final.isFinal = result, err, true
	if p.options.keepsChannelOrder { // The callback may wait for long behind a message to another destination.
		final.value, final.transaction = nil, nil
		p.waitingResultCount++
	}
	if err == nil || errors.Is(err, ErrUnknownFate) {
		return
	}
	p.withChannel(final, func() {
		if result.Err != nil && final.message.IsFenced() {
			final.err = final.message.GetStopError() // The refusal of a fence does not name its cause.
		}
		final.message.Fail(ir.AsError(err, ir.CodeInternal))
	})
}

// recordAnswer finishes the operations of answered, except those that the producer sends again. It returns the arguments
// for reportResults.
func (p *Producer) recordAnswer(answered *transaction) []*operation {
	t := &p.throttle
	var displaced []*operation
	for index, final := range answered.operations {
		result, err := selectResult(answered.results, index, nil)
		key, isOrdered := getChannelKey(p.ledger, final.value)
		t.hasLinkShareRefusal = t.hasLinkShareRefusal || result.Err.IsLinkShareRefusal()
		if p.options.keepsChannelOrder && (result.Err.IsLinkShareRefusal() ||
			isOrdered && err != nil && (!p.options.ContinueAfterRefusal || result.Err.Code == ir.CodeRateLimited)) {
			p.window.hasFence = true
		}
		isNotRun := result.Err != nil && strings.HasPrefix(result.Err.Detail, ir.NotRunPrefix)
		p.window.hasPausedFence = p.window.hasPausedFence || ir.GetCode(err) == ir.CodePaused && !isNotRun
		p.hasSavedOrdered = p.hasSavedOrdered || final.channel != nil && err == nil
		switch {
		case index > 0 && isNotRun && result.Err.Code == ir.CodeTooLarge && getDestination(final.value) == 0 && !p.isResubmission:
			// The calls of other goroutines have used the transaction's budget. The first one has all of it, so one always finishes.
			displaced = append(displaced, final)
			continue
		case !p.options.keepsChannelOrder:
		case ir.GetCode(err) == ir.CodeRateLimited && !isStoredRefusal(result.Err) && (isOrdered || t.hasLinkShareRefusal),
			isNotRun && p.isFencedByOtherChannel(final, result.Err):
			t.addRefused(key, final, result.Err)
			continue
		case isOrdered && err == nil && t.channels[key]:
			// Only with ContinueAfterRefusal and without fences. A repeat of the refused messages would reverse the order.
			for _, refused := range t.takeRefused() {
				p.finishOperation(refused, ir.OperationResult{}, t.lastRefusal)
			}
		}
		p.finishOperation(final, result, err)
	}
	if len(displaced) == 0 {
		return answered.operations
	}
	p.queue.requeueOperations(displaced)
	return slices.DeleteFunc(slices.Clone(answered.operations), func(candidate *operation) bool { return !candidate.isFinal })
}

// isFencedByOtherChannel reports whether refusal, with which the ledger has not run refused, stands for a permanent refusal
// on another channel. Such a fence covers a whole stream if many channels have one, and those are stopped from then on.
func (p *Producer) isFencedByOtherChannel(refused *operation, refusal *ir.Error) (isOther bool) {
	if refusal.Code == ir.CodePaused && !p.window.hasPausedFence && !p.options.ContinueAfterRefusal {
		p.withChannel(refused, func() { isOther = !refused.message.IsFenced() })
	}
	return isOther
}

// takeReportable removes and returns the operations whose callbacks are due.
func (p *Producer) takeReportable() []*operation {
	count := 0
	for ; count < len(p.unreported) && p.unreported[count].isFinal; count++ {
		final := p.unreported[count]
		p.withChannel(final, func() {
			final.message.Report()
			p.client.channels.commitChange(final.channel)
		})
	}
	p.waitingResultCount -= count
	reportable := slices.Clone(p.unreported[:count])
	clear(p.unreported[:count])
	p.unreported = p.unreported[count:]
	return reportable
}

// resumeChannels ends the stops of the channels without a message after the one with lastIndex.
func (p *Producer) resumeChannels(lastIndex uint64) {
	p.client.channels.updateChannels(p.ledger, func(entry *channelEntry) { entry.Flush(&p.sender, lastIndex) })
}

// recordResendProgress advances progressAt to the last progress of the ledger's resends, if p only waits for a
// recovery. Resends share streams, so that of any channel counts.
func (p *Producer) recordResendProgress() {
	if len(p.window.transactions) > 0 {
		return
	}
	for head := range p.queue.iterateHeads() {
		p.withChannel(head, func() {
			if head.channel.IsRecovering() {
				stored, _ := p.client.channels.resentAt.Load(p.ledger)
				resentAt, _ := stored.(time.Time)
				p.recordProgress(resentAt)
				p.recordProgress(head.channel.refusedAt) // A refusal may be outdated for head, which then needs the next answer.
			}
		})
	}
}

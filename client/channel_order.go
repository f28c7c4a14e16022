package client

import (
	"bytes"
	"errors"
	"slices"

	"github.com/fallowmere/hopgate/ir"
)

// A producer with keepsChannelOrder saves no ordered message past one that got a transient refusal: it sends that one
// again, or stops its channel. The functions of this file need Producer.mutex.

// channelStop makes a producer refuse the messages of an ordered channel.
type channelStop struct {
	// err is the error of the later messages.
	err *ir.Error
	// refused is the first message that was not saved, or nil until its callback is due.
	refused *ir.Send
}

// recordResults gives operations their results, or err if results is nil.
func (p *Producer) recordResults(operations []*operation, results []ir.OperationResult, err error) {
	stopCount := len(p.stops)
	for index, answered := range operations {
		answered.result, answered.err = selectResult(results, index, err)
		key, isOrdered := getChannelKey(p.ledger, answered.value)
		refusal := answered.result.Err
		p.throttle.hasLinkShareRefusal = p.throttle.hasLinkShareRefusal || refusal.IsLinkShareRefusal()
		switch {
		case refusal != nil && refusal.Code == ir.CodeRateLimited && (isOrdered || p.throttle.hasLinkShareRefusal):
			p.throttle.addRefused(key, answered)
			continue
		case !isOrdered:
		case answered.err != nil:
			p.stopChannel(key, answered.err)
		case p.throttle.channels[key]:
			// Only below rules version 3. A repeat of the refused messages would reverse the order.
			p.failRateLimited()
		}
		answered.isFinal = true
	}
	if len(p.stops) > stopCount {
		p.throttle.isDraining = true
		p.failStoppedOperations()
	}
}

// stopChannel stops the channel with key if err is a transient refusal.
func (p *Producer) stopChannel(key channelKey, err error) {
	if p.stops[key] != nil || p.options.ContinueAfterRefusal {
		return
	}
	if refusal := findTransientRefusal(err); refusal != nil {
		p.stops[key] = &channelStop{err: ir.Errorf(refusal.Code,
			"not sent, because a message of the ordered channel %q was refused: %s", key.name, refusal.Detail)}
	}
}

// findTransientRefusal returns the transient refusal in err, or nil if err has none or the write may have an effect.
func findTransientRefusal(err error) *ir.Error {
	if refusal, _ := errors.AsType[*ir.Error](err); refusal.IsTransientRefusal() && !errors.Is(err, ErrUnknownFate) {
		return refusal
	}
	return nil
}

// findStop returns the stop of value's channel, or nil.
func (p *Producer) findStop(value ir.Operation) *channelStop {
	if key, isOrdered := getChannelKey(p.ledger, value); isOrdered {
		return p.stops[key]
	}
	return nil
}

// failStoppedOperations removes the messages of stopped channels from the queue.
func (p *Producer) failStoppedOperations() {
	p.queue = slices.DeleteFunc(p.queue, func(queued *operation) bool {
		if stop := p.findStop(queued.value); stop != nil {
			queued.err, queued.isFinal = stop.err, true
			p.queueBytes -= queued.size
		}
		return queued.isFinal
	})
}

// takeReportable removes and returns the operations whose callbacks are due.
func (p *Producer) takeReportable() []*operation {
	count := 0
	for ; count < len(p.unreported) && p.unreported[count].isFinal; count++ {
		final := p.unreported[count]
		stop := p.findStop(final.value)
		if stop != nil && stop.refused == nil && final.err != nil && ir.GetCode(final.err) == stop.err.Code {
			stop.refused = final.value.(*ir.Send)
		}
	}
	reportable := slices.Clone(p.unreported[:count])
	clear(p.unreported[:count])
	p.unreported = p.unreported[count:]
	return reportable
}

// resumeOnRepeat ends the stop of value's channel if value repeats the refused message.
func (p *Producer) resumeOnRepeat(value ir.Operation) {
	stop := p.findStop(value)
	if stop != nil && stop.refused != nil && bytes.Equal(stop.refused.Payload, value.(*ir.Send).Payload) {
		key, _ := getChannelKey(p.ledger, value)
		p.resumeChannel(key)
	}
}

// resumeChannel ends the stop of the channel with key, unless the caller lacks the result of one of its messages.
func (p *Producer) resumeChannel(key channelKey) {
	stop := p.stops[key]
	if !slices.ContainsFunc(p.unreported, func(pending *operation) bool { return p.findStop(pending.value) == stop }) {
		delete(p.stops, key)
	}
}

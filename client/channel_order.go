package client

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/ir"
)

// A producer with keepsChannelOrder saves no ordered message past one that got a transient refusal: it sends that one
// again, or stops its channel. The functions of this file need Producer.mutex.

// channelStop makes a producer refuse the messages of an ordered channel.
type channelStop struct {
	// err is the error of the later messages.
	err       *ir.Error
	createdAt time.Time
	repeats   *repeatQueue
	// hasGap is set if the channel may lack messages from before the failed ones.
	hasGap bool
	// hasUnknownFate is set if a message of unknown fate was reported during the stop.
	hasUnknownFate bool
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
			p.stopChannel(key, answered.err, ir.GetCode(answered.err) == ir.CodeRolledBack)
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
func (p *Producer) stopChannel(key channelKey, err error, hasGap bool) {
	if p.stops[key] != nil || p.options.ContinueAfterRefusal {
		return
	}
	refusal := findStoppingRefusal(err)
	if refusal == nil {
		return
	}
	p.stops[key] = &channelStop{createdAt: time.Now(), repeats: &repeatQueue{}, hasGap: hasGap,
		err: ir.Errorf(refusal.Code, "not sent, because a message of the ordered channel %q was refused: %s; "+
			"in the Go SDK, Producer.Flush resumes the channel", key.name, refusal.Detail)}
	if earlier := p.resumingStops[key]; earlier != nil {
		p.stops[key].repeats = earlier.repeats
		delete(p.resumingStops, key)
	}
}

// findStoppingRefusal returns the refusal in err that stops an ordered channel, or nil if err has none or the write may
// have an effect.
func findStoppingRefusal(err error) *ir.Error {
	if refusal, _ := errors.AsType[*ir.Error](err); refusal.StopsOrderedChannel() && !errors.Is(err, ErrUnknownFate) {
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
		if stop := p.findStop(final.value); stop != nil && final.err != nil {
			stop.repeats.failed = append(stop.repeats.failed,
				failedPayload{hash: hashPayload(final.value), isRequired: findStoppingRefusal(final.err) != nil})
			stop.hasUnknownFate = stop.hasUnknownFate || errors.Is(final.err, ErrUnknownFate)
		}
	}
	reportable := slices.Clone(p.unreported[:count])
	clear(p.unreported[:count])
	p.unreported = p.unreported[count:]
	return reportable
}

// checkChannelOrder returns an error if value would skip a failed message of its channel. Otherwise the caller must
// accept value.
func (p *Producer) checkChannelOrder(value ir.Operation) error {
	key, isOrdered := getChannelKey(p.ledger, value)
	stop := cmp.Or(p.stops[key], p.resumingStops[key])
	if !isOrdered || stop == nil ||
		p.client.isReconciled(p.ledger, ir.GetCode(stop.err), stop.createdAt) && p.resumeChannel(key) {
		return nil
	}
	hash := hashPayload(value)
	// A payload that the stop has refused may be a missing one, which a repeat of the failed ones would overtake.
	needsFlush := stop.hasGap && len(stop.repeats.unsent) > 0
	if !needsFlush && stop.repeats.isFirstFailure(hash) && p.resumeChannel(key) {
		p.resumingStops[key] = stop
	}
	if p.resumingStops[key] != nil {
		if stop.repeats.mergeFailures(); stop.repeats.acceptPayload(hash) {
			if len(stop.repeats.required) == 0 {
				delete(p.resumingStops, key)
			}
			return nil
		}
	}
	stop.repeats.addUnsent(hash)
	return stop.err
}

// resumeChannel ends the stop of the channel with key, unless the caller lacks the result of one of its messages.
// It reports whether it did.
func (p *Producer) resumeChannel(key channelKey) bool {
	stop := p.stops[key]
	isStopped := func(pending *operation) bool { return p.findStop(pending.value) == stop }
	if stop != nil && slices.ContainsFunc(p.unreported, isStopped) {
		return false
	}
	delete(p.stops, key)
	delete(p.resumingStops, key)
	return true
}

package client

import "github.com/fallowmere/hopgate/ir"

// A sender that was told ErrUnknownFate never gets the refusal of the resubmission. If that refusal is transient, the
// client sends the ordered message again in a new transaction, so that its channel does not skip it.

// listResendableChannels returns the ordered channels of abandoned whose messages may be sent again. It needs
// Producer.mutex. A channel with an earlier refusal is false, because a resend would skip that message.
// The result is nil with ContinueAfterRefusal.
func (p *Producer) listResendableChannels(abandoned []*transaction) map[channelKey]bool {
	if p.options.ContinueAfterRefusal {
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

// selectRefusedMessages examines the result of awaitFinalFates. refused has, for each ordered channel, the messages
// with a transient refusal that follow the last one that may be saved. gaps has instead the cause for each channel
// with a message that may be missing and must not be sent again.
func selectRefusedMessages(
	ledger ir.LedgerID, transactions []*transaction,
) (refused map[channelKey][]*operation, gaps map[channelKey]*ir.Error) {
	refused, gaps = map[channelKey][]*operation{}, map[channelKey]*ir.Error{}
	for _, final := range transactions {
		for index, value := range final.Operations {
			result := ir.OperationResult{Err: final.refusal}
			if final.results != nil {
				result = final.results[index]
			}
			switch key, isOrdered := getChannelKey(ledger, value); {
			case !isOrdered || gaps[key] != nil:
			case final.isFenced[index]: // Its sender was told that it had no effect.
			case result.Err.IsTransientRefusal() && (final.results != nil || final.isExcluded()):
				refused[key] = append(refused[key], &operation{value: value, size: getSizeBound(value), result: result})
			case result.Err.StopsOrderedChannel():
				delete(refused, key)
				gaps[key] = result.Err
			case final.results == nil || result.Err == nil:
				delete(refused, key)
			}
		}
	}
	return refused, gaps
}

// protectChannelOrder handles err, the result of message, which its sender has not received. The repeat of a keyed
// message returns the stored refusal, so it is not sent again.
func (p *Producer) protectChannelOrder(key channelKey, message *operation, err error) {
	switch refusal := findStoppingRefusal(err); {
	case refusal == nil:
	case refusal.IsTransientRefusal() && p.options.keyCreatedAt == 0:
		p.client.startResends(map[channelKey][]*operation{key: {{value: message.value, size: message.size}}})
	default:
		p.client.barriers.addGaps(map[channelKey]*ir.Error{key: refusal}, p.options.keyProducer)
	}
}

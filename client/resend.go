package client

import (
	"errors"

	"github.com/fallowmere/hopgate/client/internal/ordering"
	"github.com/fallowmere/hopgate/ir"
)

// A sender that was told ErrUnknownFate never gets the refusal of the resubmission. If that refusal is transient, the
// client sends the ordered message again in a new transaction, so that its channel does not skip it.

// selectRefusedMessages examines the result of awaitFinalFates. refused has, for each ordered channel, the messages to
// send again. gaps has instead the cause for each channel that may lack a message.
func selectRefusedMessages(
	ledger ir.LedgerID, transactions []*transaction, isKeyed bool,
) (refused map[channelKey][]*operation, gaps map[channelKey]*ir.Error) {
	refused, gaps = map[channelKey][]*operation{}, map[channelKey]*ir.Error{}
	for _, final := range transactions {
		for index, value := range final.Operations {
			key, isOrdered := getChannelKey(ledger, value)
			if !isOrdered || gaps[key] != nil || final.hasKnownFate[index] {
				continue
			}
			result := final.getFinalResult(index)
			switch ordering.SelectAction(result.Err, final.results != nil || final.isExcluded(), isKeyed || ir.GetSendKey(value) != nil) {
			case ordering.ActionResend:
				refused[key] = append(refused[key], &operation{value: value, size: getSizeBound(value), result: result})
			case ordering.ActionAddGap:
				delete(refused, key)
				gaps[key] = result.Err
			}
		}
	}
	return refused, gaps
}

func (t *transaction) getFinalResult(index int) ir.OperationResult {
	if t.results != nil {
		return t.results[index]
	}
	return ir.OperationResult{Err: t.refusal}
}

// addKeyGaps examines the messages with an ir.SendKey in the result of awaitFinalFates, whose senders each waited for one
// result. Each refused one gets a gap that a repeat of its key removes. selectRefusedMessages then skips them.
func (c *Client) addKeyGaps(ledger ir.LedgerID, transactions []*transaction) {
	for _, final := range transactions {
		for index, value := range final.Operations {
			key, isOrdered := getChannelKey(ledger, value)
			if sendKey := ir.GetSendKey(value); isOrdered && sendKey != nil && !final.hasKnownFate[index] {
				final.hasKnownFate[index] = true
				if refusal := final.getFinalResult(index).Err; refusal != nil {
					c.channels.addGaps(map[channelKey]*ir.Error{key: refusal}, sendKey.Producer)
				}
			}
		}
	}
}

// recoverMessage handles err, the result of message, whose sender was told ErrUnknownFate before. If err is such an
// error too, a resubmission handles message.
func (p *Producer) recoverMessage(key channelKey, message *operation, err error) {
	if errors.Is(err, ErrUnknownFate) {
		return
	}
	refusal, keyProducer := ir.AsError(err, ir.CodeInternal), p.options.keyProducer
	if sendKey := ir.GetSendKey(message.value); sendKey != nil {
		keyProducer = sendKey.Producer
	}
	switch ordering.SelectAction(refusal, true, keyProducer != ir.ProducerID{}) {
	case ordering.ActionResend:
		p.client.startResends(map[channelKey][]*operation{key: {{value: message.value, size: message.size}}})
	case ordering.ActionAddGap:
		p.client.channels.addGaps(map[channelKey]*ir.Error{key: refusal}, keyProducer)
	}
}

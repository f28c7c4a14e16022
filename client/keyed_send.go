package client

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/fallowmere/hopgate/ir"
)

// From rules version 4 on, a send can carry its idempotency key as an ir.SendKey, and so share a transaction.

// maxUnbatchedKeyedWrites is the number of concurrent keyed writes to a ledger beyond which sends share transactions.
// A shared one costs a producer of the client's share, which would double the cost of a process that sends once.
const maxUnbatchedKeyedWrites = 16

// maxUnbatchedKeyedBytes is the size beyond which a send does too, so that those which wait for one link cannot fill the keyedLimit.
const maxUnbatchedKeyedBytes = maxKeyedBytes / maxUnbatchedKeyedWrites

// ErrProducerKeysUnsupported is the error of Producer.Send for a message with an IdempotencyKey below rules version 4.
var ErrProducerKeysUnsupported error = ir.Errorf(ir.CodeInvalidArgument, "below rules version 4, a Producer does not accept "+
	"a message with an IdempotencyKey; use Client.Send, or run `hopgate registry activate-rules`")

func (o keyOrigin) buildSendKey(write keyedWrite) *ir.SendKey {
	if o.generated != nil {
		return &ir.SendKey{Producer: write.producer, HasIncarnation: true, Incarnation: o.generated.Incarnation, Expiry: o.generated.Expiry}
	}
	return &ir.SendKey{Producer: write.producer, HasIncarnation: o.dateScope.isSet, Incarnation: o.dateScope.incarnation}
}

// acceptsSendKeys reports whether ledger is known to have rules version 4. The registry can be ahead of the ledger, so
// it counts only until the ledger has answered.
func (c *Client) acceptsSendKeys(ledger ir.LedgerID) bool {
	sample := c.getIncarnationSample(ledger)
	return sample.acceptsScopes || sample.receivedAt.IsZero() && c.Registry().GetLedger(ledger).HasRulesV4()
}

// enqueueKeyedSend is Send for a message with an idempotency key, whose operation is send.
func (p *Producer) enqueueKeyedSend(ctx context.Context, send *ir.Send, message *Message, done func(ir.MessageID, error)) error {
	c := p.client
	origin, err := c.findKeyOrigin(p.ledger, message.IdempotencyKey, message.KeyCreatedAt)
	if err == nil && !c.acceptsSendKeys(p.ledger) {
		if _, _, err = c.fetchIncarnation(ctx, c.Registry().GetLedgerName(p.ledger)); err == nil && !c.acceptsSendKeys(p.ledger) {
			err = ErrProducerKeysUnsupported
		}
	}
	if err != nil {
		return c.reportUnbuiltWrite(message.IdempotencyKey, err)
	}
	write := c.newKeyedWrite(p.ledger, message.IdempotencyKey)
	send.Key = origin.buildSendKey(write)
	err = p.enqueueSend(ctx, send, func(result ir.OperationResult, err error) {
		if !isStoredRefusal(result.Err) {
			result.Err = nil
		}
		done(getSentID(result, c.recordKeyedResult(write, origin, send, result, err)))
	})
	if err != nil {
		return c.recordKeyedResult(write, origin, send, ir.OperationResult{}, err)
	}
	return nil
}

// isStoredRefusal reports whether refusal, the result of a send with an ir.SendKey or nil, is certain to be that key's
// stored result. Any other says nothing about an earlier or a later write with the key.
func isStoredRefusal(refusal *ir.Error) bool {
	// Rules version 4 stores a send's own backlog_full without the prefix. Unlike one for the share of keys, it advises a retry.
	if refusal != nil && (refusal.Code == ir.CodeRateLimited ||
		refusal.Code == ir.CodeBacklogFull && !strings.Contains(refusal.Detail, " retry ")) {
		return strings.HasPrefix(refusal.Detail, ir.StoredPrefix)
	}
	return refusal != nil && !refusal.IsUnstoredRefusal() && !strings.HasPrefix(refusal.Detail, ir.NotRunPrefix) &&
		!slices.Contains([]ir.Code{ir.CodeRolledBack, ir.CodeTransactionExpired}, refusal.Code)
}

// hasRateLimit reports whether ledger has a rate limit. Below rules version 5, the key's own transaction would store that
// limit's refusal.
func (c *Client) hasRateLimit(ledger ir.LedgerID) bool {
	return c.Registry().GetLedger(ledger).RateLimit > 0
}

// tryBatchedSend sends value through the shared producer, if it is a send. Unless isFinal is set, it had no
// effect, and the key's own transaction must follow.
func (c *Client) tryBatchedSend(
	ctx context.Context, write keyedWrite, value ir.Operation, origin keyOrigin,
) (result ir.OperationResult, isFinal bool, err error) {
	send, isSend := value.(*ir.Send)
	if isSend && c.getIncarnationSample(write.ledger).receivedAt.IsZero() {
		c.awaitReplicas(ctx, write.ledger) // The first poll reports the rules version.
	}
	if !isSend || !c.getIncarnationSample(write.ledger).acceptsScopes {
		return result, false, nil
	}
	keyed := *send
	keyed.Key = origin.buildSendKey(write)
	result, err = c.getSharedProducer(write.ledger, &keyed).awaitResult(ctx, &keyed)
	if result.Err != nil {
		if result.Err.IsUnstoredRefusal() ||
			result.Err.Code == ir.CodeRateLimited && !isStoredRefusal(result.Err) && c.hasRateLimit(write.ledger) {
			return ir.OperationResult{}, true, err // It is no result of the key, which stays unused.
		}
		return result, isStoredRefusal(result.Err), err
	}
	// The refusal of the whole transaction may concern only its producer, as after a restore.
	isRefused := err != nil && !errors.Is(err, ErrUnknownFate) && ctx.Err() == nil &&
		!(&replicaError{cause: ir.AsError(err, ir.CodeInternal)}).isRetryable()
	return result, !isRefused, err
}

package client

import (
	"context"
	"errors"
	"time"

	"github.com/fallowmere/hopgate/client/internal/ordering"
	"github.com/fallowmere/hopgate/ir"
)

// keyedWrite identifies the write of an idempotency key: sequence 1 of the producer that the key names.
type keyedWrite struct {
	ledger   ir.LedgerID
	producer ir.ProducerID
}

func (c *Client) newKeyedWrite(ledger ir.LedgerID, idempotencyKey string) keyedWrite {
	return keyedWrite{ledger: ledger, producer: ir.DeriveProducerID(c.Name(), idempotencyKey)}
}

// keyOrigin is what a client knows about the creation of an idempotency key.
type keyOrigin struct {
	// createdAt is as KeyCreatedAt in ir.ClientTransaction.
	createdAt ir.Time
	// generated is nil for a free-text key. Such a key has a dateScope if GetKeyTime returned its creation time.
	generated *ir.GeneratedKey
	dateScope scope
	// isNew is set for the first write with a key that this client has generated.
	isNew bool
}

// findKeyOrigin must be called once per write.
func (c *Client) findKeyOrigin(ledger ir.LedgerID, key string, createdAt time.Time) (keyOrigin, error) {
	if key == "" || time.Until(createdAt) > maxKeyClockSkew {
		return keyOrigin{}, ir.Errorf(ir.CodeInvalidArgument,
			"the key's creation time %s needs an idempotency key, and must not be in the future", createdAt.Format(time.RFC3339))
	}
	generated, err := ir.ParseGeneratedKey(key)
	if generated != nil {
		isNew := c.generatedKeys.getValue(key)
		if isNew {
			c.generatedKeys.setValue(key, false)
		}
		return keyOrigin{createdAt: generated.Expiry.Add(-ir.GeneratedKeyLifetime), generated: generated, isNew: isNew}, nil
	}
	dateScope := c.keyTimes.getValue(keyTime{ledger, createdAt})
	return keyOrigin{createdAt: ir.Time(max(createdAt.UnixMilli(), int64(ir.UnknownKeyTime))), dateScope: dateScope}, err
}

func (c *Client) executeKeyedWrite(
	ctx context.Context, write keyedWrite, value ir.Operation, options ProducerOptions,
) (ir.OperationResult, error) {
	resubmitted, err := c.awaitAdmission(ctx, write.ledger, value, write.producer)
	if resubmitted != nil || err != nil {
		return selectResult(resubmitted, 0, err)
	}
	limit := c.getKeyedLimit(write.ledger)
	defer limit.writeCount.Add(-1)
	if limit.writeCount.Add(1) > maxUnbatchedKeyedWrites || getSizeBound(value) > maxUnbatchedKeyedBytes || c.hasRateLimit(write.ledger) {
		if result, isFinal, err := c.tryBatchedSend(ctx, write, value, options.key); isFinal {
			return result, err
		}
	}
	release, err := limit.acquire(ctx, getSizeBound(value), limit.getCallReserve(c.Registry(), value))
	if err != nil {
		return ir.OperationResult{}, err
	}
	producer := c.startProducer(write.ledger, write.producer, options)
	defer producer.cancel()
	result, err := producer.awaitResult(ctx, value)
	if result.Err != nil {
		release(nil)
	} else {
		release(err)
	}
	return result, err
}

// recordKeyedResult returns the error to report for a try of write, with value, that ended with result and err. Only the
// response that the ledger stores for the key says whether an earlier try was saved.
func (c *Client) recordKeyedResult(
	write keyedWrite, origin keyOrigin, value ir.Operation, result ir.OperationResult, err error,
) error {
	isUnknown, ownCode := c.unknownKeys.getValue(write), ir.GetCode(err)
	if ordering.IsChannelError(err) {
		ownCode = ""
	}
	switch {
	case err == nil || result.Err != nil || ownCode == ir.CodeIdempotencyConflict:
		if isUnknown && ownCode != ir.CodeIdempotencyConflict {
			c.unknownKeys.setValue(write, false)
		}
		return err
	case errors.Is(err, ErrUnknownFate):
		c.unknownKeys.setValue(write, true)
		return err
	case isUnknown:
		return newUnknownFateError(err)
	case origin.generated != nil && ownCode == ir.CodeTransactionExpired:
		cause := ir.Errorf(ir.CodeTransactionExpired,
			"the idempotency key expired at %s, and the ledger has no record of an earlier write with it",
			origin.generated.Expiry.Std().UTC().Format(time.RFC3339))
		if key, isOrdered := getChannelKey(write.ledger, value); isOrdered { // No recovery can save the message.
			c.channels.addGaps(map[channelKey]*ir.Error{key: cause}, write.producer)
		}
		return newUnknownFateError(cause)
	case origin.isNew:
		return err
	}
	return newEarlierWriteError(err)
}

// reportUnbuiltWrite returns the error to report if err prevented a write with idempotencyKey, which may be empty, from
// being built. An earlier write may have had a newer registry, but not valid arguments where these are invalid.
func (c *Client) reportUnbuiltWrite(idempotencyKey string, err error) error {
	if code := ir.GetCode(err); idempotencyKey == "" || c.generatedKeys.getValue(idempotencyKey) ||
		code == ir.CodeInvalidArgument || code == ir.CodeTooLarge {
		return err
	}
	return newEarlierWriteError(err)
}

package client

import (
	"context"
	"fmt"
	"reflect"
	"time"

	"github.com/fallowmere/hopgate/client/internal/ordering"
	"github.com/fallowmere/hopgate/ir"
)

// awaitAdmission waits, without a stream, until the channel of value admits it. In the shared producer, value would
// delay the writes that follow it. keyProducer is zero without an idempotency key. The results are nil unless a
// resubmission of value under that key gets them meanwhile.
func (c *Client) awaitAdmission(
	ctx context.Context, ledger ir.LedgerID, value ir.Operation, keyProducer ir.ProducerID,
) (results []ir.OperationResult, err error) {
	key, isOrdered := getChannelKey(ledger, value)
	if !isOrdered {
		return nil, nil
	}
	var earlierAnswer *transaction // A restore may have outdated it.
	c.channels.mutex.Lock()
	entry := c.channels.entries[key]
	if entry != nil {
		earlierAnswer = entry.keyedAnswers[keyProducer]
	}
	c.channels.mutex.Unlock()
	if entry == nil {
		return nil, nil
	}
	err = c.waitForChannel(ctx, entry, func(startedAfter ordering.Attempt) (bool, *ir.Error) {
		answer := entry.keyedAnswers[keyProducer]
		if answer != earlierAnswer && reflect.DeepEqual(answer.Operations[0], value) {
			results = answer.results
			return true, nil
		}
		return entry.AdmitWrite(startedAfter, keyProducer)
	})
	return results, err
}

// awaitRecoveries waits until the recoveries of the channels from ledger have ended.
func (c *Client) awaitRecoveries(ctx context.Context, ledger ir.LedgerID) error {
	for _, entry := range c.channels.listRecovering(ledger) {
		if err := c.waitForChannel(ctx, entry, entry.CheckRecovery); err != nil {
			return err
		}
	}
	return nil
}

// waitForChannel calls checkCondition, under the table's mutex, after each change of entry, until it returns true or
// an error, or until the request timeout.
func (c *Client) waitForChannel(
	ctx context.Context, entry *channelEntry, checkCondition func(startedAfter ordering.Attempt) (bool, *ir.Error),
) (err error) {
	record := c.Registry().GetLedger(entry.key.Source)
	timeout := time.After(c.config.RequestTimeout + record.FinalityDelay.Std())
	c.channels.mutex.Lock()
	defer c.channels.mutex.Unlock()
	for startedAfter := entry.GetLastAttempt(); err == nil; {
		switch isDone, refusal := checkCondition(startedAfter); {
		case refusal != nil:
			return refusal
		case isDone:
			return nil
		}
		entry.expediteResend()
		if entry.changed == nil {
			entry.changed = make(chan struct{})
		}
		changed := entry.changed
		c.channels.mutex.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
			err = newRecoveringError(ctx.Err())
		case <-c.lifetime.Done():
			err = errClosed
		case <-timeout:
			err = newRecoveringError(ir.Errorf(ir.CodeUnavailable,
				"ledger %s has not saved that message within the request timeout", record.Name))
		}
		c.channels.mutex.Lock()
	}
	return err
}

func newRecoveringError(cause error) error {
	return fmt.Errorf("not sent, because an earlier message of its ordered channel has an unknown fate: %w", cause)
}

package client

import (
	"cmp"
	"context"
	"time"

	"github.com/fallowmere/hopgate/ir"
)

const (
	// A wait polls at these intervals while it cannot rely on its streamWatch, and for onPending.
	minPollInterval = 25 * time.Millisecond
	maxPollInterval = 500 * time.Millisecond
	// recheckInterval is the least time between the reads of a wait that relies on its streamWatch. They find what no
	// sequence shows, such as a message that needs a resolution while its destination is down.
	recheckInterval = 10 * time.Second
	// pollSpacing times the number of a client's waits is the least interval of each, which bounds their total rate.
	pollSpacing = 50 * time.Millisecond
	// maxUnbatchedWaits is the number of a client's waits up to which each starts with a read, and reads by itself.
	maxUnbatchedWaits = 64
)

// WaitForOutcome waits until the message has an outcome or ctx ends. It outlasts unreachable ledgers. It fails with
// ir.CodeOutcomeUnknown for a message that is blocked by BlockedByOperator.
//
// The waits of a stream share one subscription to each of its ends, which report the sequences that have a verdict. If
// onPending is not nil, the wait also polls, and calls it with each pending status. All waits of a Client together poll
// about 20 times per second at most.
func (c *Client) WaitForOutcome(ctx context.Context, id ir.MessageID, onPending func(*Status)) (*Status, error) {
	return c.WaitForOutcomeByDigest(ctx, id, ir.Hash{}, onPending)
}

// WaitForOutcomeByDigest is WaitForOutcome for the message with digest, unless that is zero.
func (c *Client) WaitForOutcomeByDigest(
	ctx context.Context, id ir.MessageID, digest ir.Hash, onPending func(*Status),
) (*Status, error) {
	query, err := c.newMessageQuery(ctx, id, digest)
	if err != nil {
		return nil, err
	}
	w := &outcomeWait{client: c, query: query, onPending: onPending}
	defer c.watches.waitCount.Add(-1)
	if c.watches.waitCount.Add(1) <= maxUnbatchedWaits {
		if status, err := w.readOutcome(ctx); status != nil || err != nil {
			return status, err
		}
	}
	waiter := c.addWaiter(id, w.query.digest != "")
	defer waiter.remove()
	for interval := minPollInterval; ; interval = min(interval*5/4, maxPollInterval) {
		if err := w.awaitNextRead(ctx, waiter, interval); err != nil {
			return nil, err
		}
		if status, err := w.readWatchedOutcome(ctx, waiter); status != nil || err != nil {
			return status, err
		}
	}
}

// outcomeWait is one call of WaitForOutcome.
type outcomeWait struct {
	client    *Client
	query     messageQuery
	onPending func(*Status)
}

// awaitNextRead returns when waiter is woken, or after the result of selectDelay, which can grow meanwhile.
func (w *outcomeWait) awaitNextRead(ctx context.Context, waiter *sequenceWaiter, pollInterval time.Duration) error {
	for startedAt := time.Now(); ; {
		remaining := w.selectDelay(waiter, pollInterval) - time.Since(startedAt)
		if remaining <= 0 {
			return nil
		}
		select {
		case <-waiter.wake:
			return nil
		case <-time.After(remaining):
		case <-ctx.Done():
			return ctx.Err()
		case <-w.client.lifetime.Done():
			return errClosed
		}
	}
}

// selectDelay returns the time until the next read, unless waiter is woken first.
func (w *outcomeWait) selectDelay(waiter *sequenceWaiter, pollInterval time.Duration) time.Duration {
	switch isReliable, hasVerdict := waiter.getState(); {
	case isReliable && hasVerdict:
		return pollInterval // No further report may come.
	case isReliable && w.onPending == nil:
		pollInterval = recheckInterval
	}
	return max(pollInterval, time.Duration(w.client.watches.waitCount.Load())*pollSpacing)
}

// readWatchedOutcome is readOutcome within the limits of the waits of a stream.
func (w *outcomeWait) readWatchedOutcome(ctx context.Context, waiter *sequenceWaiter) (*Status, error) {
	watch := waiter.watch
	if _, hasVerdict := waiter.getState(); hasVerdict && w.client.watches.waitCount.Load() > maxUnbatchedWaits {
		if status := w.readBatchedOutcome(ctx, watch); status != nil {
			return status, nil
		}
	}
	select {
	case watch.readSlots <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	status, err := w.client.composeStatus(ctx, w.query, w.onPending != nil)
	<-watch.readSlots
	return w.selectOutcome(status, err)
}

// readBatchedOutcome returns the status of composeStatus if that is the destination's decision alone, and else nil.
func (w *outcomeWait) readBatchedOutcome(ctx context.Context, watch *streamWatch) *Status {
	query, decision := w.query, watch.decisions.readMessage(ctx, w.query)
	if decision.GetDigest() != "" && (query.digest == "" || decision.Released) {
		settlement := watch.settlements.readMessage(ctx, query)
		isSettledAlike := settlement.GetVerdict() == decision.Verdict && !settlement.GetResolved()
		query.digest = cmp.Or(query.digest, settlement.GetDigest())
		if isSettledAlike {
			query.digest = cmp.Or(query.digest, decision.Digest) // The source matched it before it pruned its own.
		} else if decision.Released {
			return nil
		}
	}
	if !query.hasDecided(decision) {
		return nil
	}
	return w.client.finishStatus(query, convertDecision(query.text, decision))
}

// readOutcome returns nil, nil if the wait continues.
func (w *outcomeWait) readOutcome(ctx context.Context) (*Status, error) {
	return w.selectOutcome(w.client.composeStatus(ctx, w.query, w.onPending != nil))
}

func (w *outcomeWait) selectOutcome(status *Status, err error) (*Status, error) {
	switch {
	case err == nil && status.State != StatePending:
		return status, nil
	case err == nil && status.BlockedBy == BlockedByOperator:
		return nil, ir.Errorf(ir.CodeOutcomeUnknown, "%s: %s", status.ID, status.Reason)
	case err == nil:
		w.query.digest = status.Digest // the wait stays with this message if the source reuses its ID
		if w.onPending != nil {
			w.onPending(status)
		}
	case !isUnreachable(err) || w.client.lifetime.Err() != nil:
		return nil, err
	}
	return nil, nil
}

package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/timeutil"
	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
)

const (
	// statusTimeoutFactor times FailoverTimeout is how long GetStatus waits for one ledger.
	statusTimeoutFactor = 3
	minPollInterval     = 25 * time.Millisecond
	maxPollInterval     = 500 * time.Millisecond
)

// readForStatus is readHedged with the timeout after which a status calls a ledger unreachable.
func readForStatus[Request, Response any](ctx context.Context, c *Client, ledger ir.LedgerID, hedge *hedgeDelay, method unaryMethod[Request, Response], request *Request) (*Response, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeoutFactor*c.config.FailoverTimeout)
	defer cancel()
	return readHedged(ctx, c, ledger, hedge, method, request)
}

// isUnreachable reports whether err says nothing about the request itself.
func isUnreachable(err error) bool {
	return err != nil && (&replicaError{cause: ir.AsError(err, ir.CodeInternal)}).isRetryable()
}

// GetStatus returns a message's outcome, or where it is and what it waits for. It reports an outcome
// only from the destination's decision or from a source that has learned it. It fails with
// ir.CodeUnknownMessage for an unsaved ID, and with ir.CodeUnavailable if the source does not answer
// and the destination has no record of the message. While the destination does not answer, it returns
// a verdict that this Client has recently returned, or else a pending status with OutcomeUnknown.
func (c *Client) GetStatus(ctx context.Context, id ir.MessageID) (*Status, error) {
	return c.composeStatus(ctx, id, true)
}

// composeStatus is GetStatus. Without locate it asks only the two ends.
func (c *Client) composeStatus(ctx context.Context, id ir.MessageID, locate bool) (*Status, error) {
	text, err := c.resolveMessageID(ctx, id)
	if err != nil {
		return nil, err
	}
	status, err := c.readStatus(ctx, id, text, locate)
	if err != nil {
		return nil, err
	}
	if status.OutcomeUnknown {
		if verdict := c.verdicts.getVerdict(id); verdict != "" {
			status = &Status{ID: text, Hops: []Hop{}, Unreachable: status.Unreachable}
			status.setVerdict(verdict, nil)
		}
	}
	status.markLate()
	if status.Verdict != "" {
		c.verdicts.addVerdict(id, status.Verdict)
	}
	return status, nil
}

// readStatus returns what the ledgers report now about id, whose formatted form is text.
func (c *Client) readStatus(ctx context.Context, id ir.MessageID, text string, locate bool) (*Status, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var source *hopgatev1.GetSourceStatusResponse
	sourceDone, located := make(chan error, 1), make(chan *Status, 1)
	go func() {
		arrivals := newArrivalReader(c)
		if locate && c.verdicts.getVerdict(id) == "" {
			arrivals.prefetchPreferredPath(ctx, id)
		}
		var err error
		source, err = readForStatus(ctx, c, id.Source, c.selectClockHedge(&c.hedges.sourceStatus), service.GetSourceStatus, &hopgatev1.GetSourceStatusRequest{Id: text})
		sourceDone <- err
		if err == nil && locate {
			located <- c.locate(ctx, source.Status, arrivals)
		}
	}()
	readDestination := func() (*hopgatev1.GetDestinationStatusResponse, error) {
		return readForStatus(ctx, c, id.Destination, &c.hedges.destinationStatus, service.GetDestinationStatus, &hopgatev1.GetDestinationStatusRequest{Id: text})
	}
	destination, destinationErr := readDestination()
	if destination.GetVerdict() != "" {
		return convertDecision(text, destination), nil
	}
	sourceErr := <-sourceDone
	for _, err := range []error{sourceErr, destinationErr} {
		if err != nil && !isUnreachable(err) {
			return nil, err
		}
	}
	sourceName := c.Registry().GetLedgerName(id.Source)
	destinationName := c.Registry().GetLedgerName(id.Destination)
	hasArrived := destination.GetWaitsFor() > 0 || destination.GetDeferralReason() != ""
	if sourceErr != nil && !hasArrived {
		if destinationErr != nil {
			return nil, sourceErr
		}
		return nil, ir.Errorf(ir.CodeUnavailable, "%s has no outcome of %s, and the source %s does not answer, so it is unknown whether the message was saved; `hopgate health` shows why",
			destinationName, text, sourceName)
	}
	status := &Status{ID: text, State: StatePending, Unreachable: []string{sourceName}}
	if sourceErr == nil {
		status = convertSourceStatus(source.Status)
	}
	if !hasArrived && locate {
		status = <-located
	}
	if destinationErr != nil && !slices.Contains(status.Unreachable, destinationName) {
		status.Unreachable = append(status.Unreachable, destinationName)
	}
	if destinationErr == nil && (status.State != StatePending || status.At == destinationName) {
		// The message may have arrived since the first read.
		if again, err := readDestination(); err == nil {
			destination = again
		}
	}
	if destination.GetVerdict() != "" {
		return convertDecision(text, destination), nil
	}
	if status.State == StatePending && destination.GetWaitsFor() > 0 {
		status.setArrival(destination)
		status.At = destinationName
		status.BlockedBy = BlockedByPredecessor
		status.Reason = fmt.Sprintf("verified at %s; waits for message %d of the ordered channel %q", destinationName, destination.WaitsFor, status.Channel)
	}
	if status.State == StatePending && destination.GetDeferralReason() != "" {
		status.setArrival(destination)
		status.At, status.BlockedBy = destinationName, BlockedByApplication
		status.Reason = fmt.Sprintf("verified at %s; deferred because %s", destinationName, destination.DeferralReason)
	}
	if status.State == StatePending && destinationErr != nil {
		status.setOutcomeUnknown(destinationName)
	}
	return status, ctx.Err()
}

// setOutcomeUnknown marks a pending status that the destination has not confirmed.
func (s *Status) setOutcomeUnknown(destinationName string) {
	reason := fmt.Sprintf("the outcome is unknown because the destination %s does not answer, and may already be decided", destinationName)
	if s.Reason != "" {
		reason += "; " + s.Reason
	}
	s.OutcomeUnknown, s.Reason = true, reason
}

func convertDecision(id string, destination *hopgatev1.GetDestinationStatusResponse) *Status {
	status := &Status{ID: id, DecidedAt: convertTime(destination.Time)}
	status.setVerdict(destination.Verdict, destination.Result)
	status.setArrival(destination)
	return status
}

// WaitForOutcome polls until the message has an outcome or ctx ends. It outlasts unreachable
// ledgers. If onPending is not nil, it is called with each pending status.
func (c *Client) WaitForOutcome(ctx context.Context, id ir.MessageID, onPending func(*Status)) (*Status, error) {
	for interval := minPollInterval; ; interval = min(interval*5/4, maxPollInterval) {
		status, err := c.composeStatus(ctx, id, onPending != nil)
		switch {
		case err == nil && status.State != StatePending:
			return status, nil
		case err == nil && onPending != nil:
			onPending(status)
		case err != nil && !isUnreachable(err):
			return nil, err
		}
		if !timeutil.Sleep(ctx, interval) {
			return nil, ctx.Err()
		}
	}
}

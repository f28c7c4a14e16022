package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
)

const (
	// statusTimeoutFactor times FailoverTimeout is how long GetStatus waits for one ledger.
	statusTimeoutFactor = 3
)

// readForStatus is readHedged with the timeout after which a status calls a ledger unreachable.
func readForStatus[Request, Response any](ctx context.Context, c *Client, ledger ir.LedgerID, hedge *hedgeDelay, method unaryMethod[Request, Response], request *Request) (*Response, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeoutFactor*c.config.FailoverTimeout)
	defer cancel()
	return readHedged(ctx, c, ledger, hedge, method, request)
}

// isUnreachable reports whether err says nothing about the request itself.
func isUnreachable(err error) bool {
	return ir.GetCode(err) == ir.CodeRolledBack ||
		err != nil && (&replicaError{cause: ir.AsError(err, ir.CodeInternal)}).isRetryable()
}

// GetStatus returns a message's outcome, or where it is and what it waits for. The message is the one that
// this Client recently saved as id, or else the one that the source has. An outcome is the destination's
// decision for that message's digest, or the source's settlement.
//
// It fails with ir.CodeUnknownMessage for an unsaved ID, and with ir.CodeUnavailable if the source does
// not answer and the destination has no decision. While a ledger that it needs does not answer, it returns
// a verdict that this Client has recently returned, or else a status with OutcomeUnknown. If it needs a
// source that has stopped after a rollback, it fails with ir.CodeRolledBack.
func (c *Client) GetStatus(ctx context.Context, id ir.MessageID) (*Status, error) {
	return c.GetStatusByDigest(ctx, id, ir.Hash{})
}

// GetStatusByDigest is GetStatus for the message with digest, unless that is zero. It fails with
// ir.CodePruned once neither ledger retains the digest.
func (c *Client) GetStatusByDigest(ctx context.Context, id ir.MessageID, digest ir.Hash) (*Status, error) {
	query, err := c.newMessageQuery(ctx, id, digest)
	if err != nil {
		return nil, err
	}
	return c.composeStatus(ctx, query, true)
}

// returnedVerdict is a verdict that a Client has returned, with the digest of its message.
type returnedVerdict struct {
	digest, verdict, resolvedVerdict string
	isResolved                       bool
}

// composeStatus is GetStatus. Without locate it asks only the two ends.
func (c *Client) composeStatus(ctx context.Context, query messageQuery, locate bool) (*Status, error) {
	status, err := c.readStatus(ctx, query, locate)
	if err != nil {
		return nil, err
	}
	return c.finishStatus(query, status), nil
}

// finishStatus reconciles status, which the ledgers have reported, with the verdicts that the client has returned.
func (c *Client) finishStatus(query messageQuery, status *Status) *Status {
	returned := c.verdicts.getValue(query.id)
	if status.OutcomeUnknown && returned.verdict != "" && returned.digest == status.Digest {
		status = &Status{ID: query.text, Digest: status.Digest, Hops: []Hop{}, Unreachable: status.Unreachable}
		status.setVerdictWithoutResult(returned.verdict)
		status.Resolved, status.ResolvedVerdict = returned.isResolved, returned.resolvedVerdict
	}
	status.markLate()
	if status.Verdict != "" {
		c.verdicts.setValue(query.id, returnedVerdict{
			digest: status.Digest, verdict: status.Verdict,
			isResolved: status.Resolved, resolvedVerdict: status.ResolvedVerdict,
		})
	}
	return status
}

// readStatus returns what the ledgers report now.
func (c *Client) readStatus(ctx context.Context, query messageQuery, locate bool) (*Status, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	id, text := query.id, query.text
	var source *hopgatev1.SourceStatus
	sourceDone, located := make(chan error, 1), make(chan *Status, 1)
	go func() {
		arrivals := newArrivalReader(c)
		if locate && c.verdicts.getValue(id).verdict == "" {
			arrivals.prefetchPreferredPath(ctx, id)
		}
		var err error
		source, err = c.readSource(ctx, query)
		sourceDone <- err
		if err == nil && locate {
			located <- c.locate(ctx, source, arrivals)
		}
	}()
	destination, destinationErr := c.readDestination(ctx, query)
	if query.hasDecided(destination) && !destination.Released {
		return convertDecision(text, destination), nil
	}
	sourceErr := <-sourceDone
	sourceName := c.Registry().GetLedgerName(id.Source)
	describeDecision := func() *Status {
		status := convertDecision(text, destination)
		if status.NeedsResolution = source.GetNeedsResolution(); source.GetResolved() {
			status.Resolved, status.ResolvedVerdict = true, source.Verdict
		}
		if isUnreachable(sourceErr) {
			status.Unreachable = []string{sourceName}
		}
		return status
	}
	if query.hasDecided(destination) {
		return describeDecision(), nil
	}
	if sourceErr != nil {
		status, err := c.describeWithoutSource(ctx, query, destination, sourceErr, destinationErr)
		if status != nil || err != nil {
			return status, err
		}
	}
	for _, err := range []error{sourceErr, destinationErr} {
		if err != nil && !isUnreachable(err) {
			return nil, err
		}
	}
	query.digest = cmp.Or(query.digest, source.GetDigest())
	if query.digest == "" && source.GetVerdict() != "" && source.Verdict == destination.GetVerdict() &&
		!source.Resolved {
		query.digest = destination.Digest // the source matched it before it pruned its own
	}
	isSameMessage := destination.GetDigest() == query.digest
	if !isSameMessage && query.digest != "" && destination.GetDigest() != "" {
		destination, destinationErr = c.readDestination(ctx, query)
	}
	if query.hasDecided(destination) {
		return describeDecision(), nil
	}
	destinationName := c.Registry().GetLedgerName(id.Destination)
	hasArrived := isSameMessage && (destination.GetWaitsFor() > 0 || destination.GetDeferralReason() != "")
	if sourceErr != nil && !hasArrived {
		if destinationErr != nil || ir.GetCode(sourceErr) == ir.CodeRolledBack {
			return nil, sourceErr
		}
		return nil, c.newUnconfirmedError(query, destination)
	}
	status := &Status{ID: text, Digest: query.digest, State: StatePending, Unreachable: []string{sourceName}}
	if sourceErr == nil {
		status = convertSourceStatus(source)
	}
	// The destination knows the hops of the attempt that it holds, which need not be the latest.
	isLatestAttempt := sourceErr != nil || getLatestAttempt(source).GetNumber() <= destination.GetAttempt().GetNumber()
	if (!hasArrived || !isLatestAttempt) && locate {
		status = <-located
	}
	if destinationErr != nil && !slices.Contains(status.Unreachable, destinationName) {
		status.Unreachable = append(status.Unreachable, destinationName)
	}
	if destinationErr == nil && (status.State != StatePending || status.At == destinationName) {
		// The message may have arrived since the first read.
		if again, err := c.readDestination(ctx, query); err == nil {
			destination = again
		}
	}
	if query.hasDecided(destination) {
		return describeDecision(), nil
	}
	if status.State == StatePending {
		c.explainArrival(status, id, destination)
		c.explainUnknownOutcome(status, id, destination, destinationErr)
	}
	return status, ctx.Err()
}

// explainUnknownOutcome sets OutcomeUnknown unless the destination confirms that the pending message id is undecided.
func (c *Client) explainUnknownOutcome(
	status *Status, id ir.MessageID, destination *hopgatev1.GetDestinationStatusResponse, destinationErr error,
) {
	isRolledBack := ir.GetCode(destinationErr) == ir.CodeRolledBack
	isVerdictUnknown := destination.GetVerdict() == ir.VerdictUnknown.String()
	if isRolledBack || isVerdictUnknown || status.NeedsResolution {
		c.verdicts.setValue(id, returnedVerdict{}) // A rollback may have undone the decision that was returned.
	}
	switch name := c.Registry().GetLedgerName(id.Destination); {
	case status.OutcomeUnknown:
	case isVerdictUnknown:
		status.Late = true
		status.setOutcomeUnknown(name, "cannot tell whether this message executed, and will not execute it now; "+
			"the source has yet to learn that")
	case isRolledBack:
		status.setOutcomeUnknown(name, "has lost blocks, which may have decided this message")
	case destinationErr != nil:
		status.setOutcomeUnknown(name, "does not answer, and may already be decided")
	}
}

// explainArrival says what the pending message id waits for at its destination, if that holds it.
func (c *Client) explainArrival(status *Status, id ir.MessageID, destination *hopgatev1.GetDestinationStatusResponse) {
	if destination.GetWaitsFor() == 0 && destination.GetDeferralReason() == "" {
		return
	}
	switch latest := len(status.Attempts) - 1; {
	case latest < 0 || status.Attempts[latest].Number <= destination.Attempt.GetNumber():
		status.setArrival(destination)
	case status.Attempts[latest].Kind == ir.KindDeliver.String() && destination.Attempt != nil:
		// Unlike a cancellation, a later delivery cannot change the outcome of one that has arrived.
		status.setArrival(destination)
		if status.FollowsFirstAttempt = status.Attempts[0].Number == destination.Attempt.Number; !status.FollowsFirstAttempt {
			status.Attempts[latest] = convertAttempt(destination.Attempt)
		}
	}
	status.At = c.Registry().GetLedgerName(id.Destination)
	if destination.DeferralReason != "" {
		status.BlockedBy = BlockedByApplication
		status.Reason = fmt.Sprintf("verified at %s; deferred because %s", status.At, destination.DeferralReason)
		return
	}
	status.BlockedBy = BlockedByPredecessor
	if sequence := destination.BlockerSequence; sequence > 0 {
		status.BlockerID = c.FormatMessageID(ir.MessageID{Stream: id.Stream, Sequence: sequence})
	}
	status.Reason = fmt.Sprintf("verified at %s; waits for %s of the ordered channel %q",
		status.At, cmp.Or(status.BlockerID, "the oldest undecided message"), status.Channel)
}

// setOutcomeUnknown marks a pending status that the destination has not confirmed.
func (s *Status) setOutcomeUnknown(destinationName, cause string) {
	reason := fmt.Sprintf("the outcome is unknown because the destination %s %s", destinationName, cause)
	if s.Reason != "" {
		reason += "; " + s.Reason
	}
	s.OutcomeUnknown, s.Reason = true, reason
}

// hasResult reports whether decision.Result is the application's, even if it is empty.
func hasResult(decision *hopgatev1.GetDestinationStatusResponse) bool {
	return decision.Header != nil || len(decision.Result) > 0
}

func convertDecision(id string, destination *hopgatev1.GetDestinationStatusResponse) *Status {
	status := &Status{ID: id, Digest: destination.Digest, DecidedAt: convertTime(destination.Time)}
	if !hasResult(destination) {
		status.setVerdictWithoutResult(destination.Verdict)
	} else {
		status.setVerdict(destination.Verdict, destination.Result)
	}
	status.setArrival(destination)
	return status
}

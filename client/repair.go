package client

import (
	"bytes"
	"context"
	"math"
	"slices"
	"sync"

	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
	"github.com/fallowmere/hopgate/registry"
)

// AdvanceStream makes a stream's source skip each sequence that the destination has decided, so that new
// messages no longer fail with id_conflict. It returns the first undecided one, and needs an administrator.
func (c *Client) AdvanceStream(ctx context.Context, source, destination, application string) (next uint64, err error) {
	// No message has this sequence, and a replica answers for an undecided one only from current state.
	id := ir.MessageID{Stream: ir.Stream{Application: application}, Sequence: math.MaxUint64}
	if id.Source, err = c.resolveLedger(ctx, source); err != nil {
		return 0, err
	}
	if id.Destination, err = c.resolveLedger(ctx, destination); err != nil {
		return 0, err
	}
	if err := checkText("application", application); err != nil {
		return 0, err
	}
	request := &hopgatev1.GetDestinationStatusRequest{Id: c.FormatMessageID(id)}
	status, err := readByName(ctx, c, destination, service.GetDestinationStatus, request)
	if err != nil {
		return 0, err
	}
	advance := &ir.AdvanceStream{Destination: id.Destination, Application: application, Next: status.HighestDecided + 1}
	_, err = c.execute(ctx, id.Source, advance)
	return advance.Next, err
}

// Resolve settles a message that is blocked by BlockedByOperator with outcome, and so runs its outcome
// callback. It needs an administrator, who must have found out whether the message executed.
//
// The destination must answer, unless it is retired and stopped. If its history still has the decision, Resolve refuses
// an outcome that contradicts it, and gives the callback the decision's result.
func (c *Client) Resolve(ctx context.Context, id ir.MessageID, outcome ir.Outcome) error {
	if _, err := c.resolveMessageID(ctx, id); err != nil {
		return err
	}
	if outcome.Verdict == 0 || outcome.Verdict > ir.VerdictChannelClosed {
		return ir.Errorf(ir.CodeInvalidArgument, "the verdict %s is not one that a destination decides",
			outcome.Verdict)
	}
	if len(outcome.Result) > ir.MaxResultSize {
		return ir.Errorf(ir.CodeTooLarge, "result has %d bytes, the limit is %d", len(outcome.Result), ir.MaxResultSize)
	}
	outcome, err := c.matchDecision(ctx, id, outcome)
	if err == nil {
		_, err = c.execute(ctx, id.Source, &ir.Resolve{ID: id, Outcome: outcome})
	}
	return err
}

// CheckResolution fails with ir.CodeInvalidArgument if Resolve would refuse outcome or replace its result. The leader
// of a source calls it for each resolution, whichever program submits that.
func (c *Client) CheckResolution(ctx context.Context, id ir.MessageID, outcome ir.Outcome) error {
	matched, err := c.matchDecision(ctx, id, outcome)
	if err == nil && !bytes.Equal(matched.Result, outcome.Result) {
		return ir.Errorf(ir.CodeInvalidArgument, "%s has decided %s with the result %.200q, which the resolution lacks",
			c.Registry().GetLedgerName(id.Destination), c.FormatMessageID(id), matched.Result)
	}
	return err
}

// matchDecision returns outcome with the result of the destination's decision of id, if there is one. It fails if
// outcome contradicts that decision. The verdicts of messages that did not execute are interchangeable.
func (c *Client) matchDecision(ctx context.Context, id ir.MessageID, outcome ir.Outcome) (ir.Outcome, error) {
	query := messageQuery{id: id, text: c.FormatMessageID(id)}
	sourceName, name := c.Registry().GetLedgerName(id.Source), c.Registry().GetLedgerName(id.Destination)
	sourceRequest := &hopgatev1.GetSourceStatusRequest{Id: query.text}
	source, err := readByName(ctx, c, sourceName, service.GetSourceStatus, sourceRequest)
	if err != nil || source.GetStatus().GetVerdict() != "" { // The source refuses to resolve a settled message.
		return outcome, err
	}
	query.digest = source.GetStatus().GetDigest()
	request := &hopgatev1.GetDestinationStatusRequest{Id: query.text, Digest: query.digest}
	probeCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	isRetired := func() bool { return c.Registry().GetPhase(id.Destination) == registry.PhaseRetired }
	isRunning := sync.OnceValue(func() bool {
		replicas, _ := c.ListReplicas(probeCtx, name) // The read reports an unknown name.
		return slices.ContainsFunc(replicas, func(replica ReplicaStatus) bool { return replica.Err == nil })
	})
	if isRetired() {
		go isRunning() // A destination that drops packets then costs only one timeout.
	}
	decision, err := readByName(ctx, c, name, service.GetDestinationStatus, request)
	if err != nil && isRetired() {
		if isRunning() {
			return outcome, ir.Errorf(ir.CodeUnavailable, "the retired ledger %s runs, but cannot show its decision; run `hopgate up %[1]s` "+
				"on its hosts or, only if its data is lost, `hopgate down %[1]s`: %v", name, err)
		}
		return outcome, ctx.Err() // It may never answer again.
	}
	if err != nil || !query.hasDecided(decision) {
		return outcome, err
	}
	hasExecuted := convertDecision(query.text, decision).State == StateExecuted
	switch {
	case (hasExecuted || outcome.Verdict.IsExecuted()) && decision.Verdict != outcome.Verdict.String():
		return outcome, ir.Errorf(ir.CodeInvalidArgument, "%s has decided %s as %s, so it cannot be resolved as %s",
			name, query.text, decision.Verdict, outcome.Verdict)
	case !hasResult(decision):
	case len(outcome.Result) > 0 && !bytes.Equal(outcome.Result, decision.Result):
		return outcome, ir.Errorf(ir.CodeInvalidArgument,
			"%s has decided %s with the result %.200q; omit the result to resolve it with that one",
			name, query.text, decision.Result)
	default:
		outcome.Result = decision.Result
	}
	return outcome, nil
}

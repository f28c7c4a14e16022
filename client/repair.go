package client

import (
	"context"
	"math"

	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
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
	_, err := c.execute(ctx, id.Source, &ir.Resolve{ID: id, Outcome: outcome})
	return err
}

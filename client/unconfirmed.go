package client

import (
	"context"
	"fmt"

	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
)

// UnconfirmedOutcome is a destination's decision under an ID whose source cannot say which message it saved.
// It is the outcome of the message with Digest, which may be a forged one or one from before a rollback.
type UnconfirmedOutcome struct {
	Verdict string `json:"verdict"`
	// Digest is empty for a decision under rules version 1 whose journey is pruned.
	Digest string `json:"digest,omitempty"`
}

// precedesRestore reports whether id is from an earlier incarnation of its source, which must answer.
func (c *Client) precedesRestore(ctx context.Context, id ir.MessageID) (bool, error) {
	isEarlier := func() bool { return id.Sequence <= c.Registry().GetLedger(id.Source).Incarnation.GetOffset() }
	if isEarlier() {
		return true, nil
	}
	err := c.readRevisions(ctx, id.Source)
	return isEarlier(), err
}

// describeWithoutSource returns the status of a message that the destination may have decided and of which
// the source knows nothing, because it does not answer or has lost it. It returns nil, nil for any other.
func (c *Client) describeWithoutSource(
	ctx context.Context, query messageQuery, destination *hopgatev1.GetDestinationStatusResponse,
	sourceErr, destinationErr error,
) (*Status, error) {
	sourceName := c.Registry().GetLedgerName(query.id.Source)
	status := &Status{ID: query.text, State: StatePending, OutcomeUnknown: true, Digest: query.digest, Hops: []Hop{}}
	finding := "the destination cannot tell whether it executed"
	if verdict := destination.GetVerdict(); verdict != "" && verdict != ir.VerdictUnknown.String() {
		status.Unconfirmed = &UnconfirmedOutcome{Verdict: verdict, Digest: destination.Digest}
		finding = fmt.Sprintf("under this ID the destination has the verdict %s for the digest %q; "+
			"to confirm that, ask with the digest that the send returned", verdict, destination.Digest)
	}
	switch {
	case isUnreachable(sourceErr) && status.Unconfirmed != nil:
		if confirmed := c.verdicts.getValue(query.id).digest; confirmed != "" && confirmed == destination.Digest {
			return convertDecision(query.text, destination), nil
		}
		if ir.GetCode(sourceErr) == ir.CodeRolledBack {
			// Unlike an outage, this does not end by itself, and the source may have given the ID to two messages.
			return nil, fmt.Errorf("%w; %s", sourceErr, finding)
		}
		status.BlockedBy, status.Unreachable = BlockedByUnreachable, []string{sourceName}
		status.Reason = fmt.Sprintf("the source %s does not answer, and %s", sourceName, finding)
		return status, nil
	case ir.GetCode(sourceErr) == ir.CodeUnknownMessage && (destinationErr != nil || destination.Verdict != ""):
		// unknown_message would make the sender of a lost message send it again.
		if isLost, err := c.precedesRestore(ctx, query.id); !isLost {
			return nil, err
		}
		if destinationErr != nil {
			return nil, destinationErr
		}
		status.BlockedBy = BlockedByOperator
		status.Reason = fmt.Sprintf("the source %s was restored without this message, and %s", sourceName, finding)
		return status, nil
	}
	return nil, nil
}

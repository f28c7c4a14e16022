package client

import (
	"cmp"
	"context"
	"time"

	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
)

// maxResolutionWait bounds how long a source that is down delays the error for an undecided message with a known digest.
const maxResolutionWait = time.Second

// GetProof returns the proof of the outcome of the message that GetStatus describes, or
// ir.CodeUnknownMessage while there is no outcome, or ir.CodeOutcomeUnknown if only an administrator has resolved it.
// The proof is the destination's, or the source's if the destination has pruned the message's digest or does not
// answer. GetProof does not verify it.
//
// If the status has only Status.Unconfirmed, the proof is of that decision, and names its digest.
func (c *Client) GetProof(ctx context.Context, id ir.MessageID) (*ir.Proof, error) {
	return c.GetProofByDigest(ctx, id, ir.Hash{})
}

// GetProofByDigest is GetProof for the message with digest, unless that is zero.
func (c *Client) GetProofByDigest(ctx context.Context, id ir.MessageID, digest ir.Hash) (*ir.Proof, error) {
	query, err := c.newMessageQuery(ctx, id, digest)
	if err != nil {
		return nil, err
	}
	var destinationErr error
	if query.digest != "" {
		var proof *ir.Proof
		proof, destinationErr = c.readProof(ctx, id.Destination, query)
		isFinal := ir.GetCode(destinationErr) == ir.CodeUnknownMessage && c.isResolved(ctx, query)
		if !needsSourceProof(destinationErr) && !isFinal {
			return proof, destinationErr
		}
	}
	source, err := c.readSource(ctx, query)
	switch {
	case err != nil && query.digest == "":
		return c.readProofWithoutSource(ctx, query, err)
	case err != nil && isUnreachable(destinationErr):
		return nil, destinationErr
	case err != nil:
		return nil, err
	}
	// A source that settled on a match vouches for the destination's decision after its own digest is pruned.
	isMatched := !source.Resolved && source.Verdict != ir.VerdictIDConflict.String()
	isUnasked := query.digest == ""
	if query.digest = source.Digest; isUnasked && (query.digest != "" || isMatched) {
		var proof *ir.Proof
		proof, destinationErr = c.readProof(ctx, id.Destination, query)
		// A resolved message has no outcome to wait for, and the source's error says so.
		isFinal := source.Resolved && ir.GetCode(destinationErr) == ir.CodeUnknownMessage
		if !needsSourceProof(destinationErr) && !isFinal {
			return proof, destinationErr
		}
	}
	if isUnreachable(destinationErr) && (source.Verdict == "" || source.Resolved) {
		return nil, destinationErr
	}
	return c.readProof(ctx, id.Source, query)
}

// isResolved reports whether the source confirms within maxResolutionWait that an administrator has resolved the message.
func (c *Client) isResolved(ctx context.Context, query messageQuery) bool {
	ctx, cancel := context.WithTimeout(ctx, maxResolutionWait)
	defer cancel()
	source, err := c.readSource(ctx, query)
	return err == nil && source.Resolved
}

// needsSourceProof reports whether the destination's error leaves only the source's proof.
func needsSourceProof(destinationErr error) bool {
	return ir.GetCode(destinationErr) == ir.CodePruned || isUnreachable(destinationErr)
}

// readProofWithoutSource returns the destination's proof under the ID if the source does not answer or
// has lost the message, and otherwise sourceErr.
func (c *Client) readProofWithoutSource(ctx context.Context, query messageQuery, sourceErr error) (*ir.Proof, error) {
	if ir.GetCode(sourceErr) == ir.CodeUnknownMessage {
		if isLost, err := c.precedesRestore(ctx, query.id); !isLost {
			return nil, cmp.Or(err, sourceErr)
		}
	} else if !isUnreachable(sourceErr) {
		return nil, sourceErr
	}
	return c.readProof(ctx, query.id.Destination, query)
}

func (c *Client) readProof(ctx context.Context, ledger ir.LedgerID, query messageQuery) (*ir.Proof, error) {
	request := &hopgatev1.GetProofRequest{Id: query.text, Digest: query.digest}
	response, err := readHedged(ctx, c, ledger, &c.hedges.proof, service.GetProof, request)
	if err != nil {
		return nil, err
	}
	return ir.DecodeProof(response.Proof)
}

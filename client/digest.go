package client

import (
	"context"
	"time"

	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
)

// sentMessage is the last message that a Client saved under an ID.
type sentMessage struct {
	digest ir.Hash
	// isReused is set if the source gave the ID to an earlier message of the Client too.
	isReused    bool
	confirmedAt time.Time
}

func (c *Client) recordSent(result *ir.OperationResult) {
	for index, digest := range result.Digests {
		if earlier := c.sent.getValue(result.Sent[index]); earlier.digest != digest {
			c.sent.setValue(result.Sent[index], sentMessage{
				digest: digest, isReused: earlier.digest != ir.Hash{}, confirmedAt: time.Now(),
			})
		}
	}
}

// GetSentDigest returns the digest of one of the last 65,536 messages that this Client's sends and calls
// saved, or zero. The digest names the message while its source is down, and after its source has lost it.
func (c *Client) GetSentDigest(id ir.MessageID) ir.Hash { return c.sent.getValue(id).digest }

// messageQuery names the message that a read is about. An ID alone does not: stolen keys or a source's
// rollback can give one ID to two messages.
type messageQuery struct {
	id   ir.MessageID
	text string
	// digest is in hexadecimal. Without one, the message is the one that the source saved as id.
	digest string
	// isExplicit is set if the caller gave digest, and not the Client's record of its sends.
	isExplicit bool
}

func (c *Client) newMessageQuery(ctx context.Context, id ir.MessageID, digest ir.Hash) (messageQuery, error) {
	text, err := c.resolveMessageID(ctx, id)
	query := messageQuery{id: id, text: text, isExplicit: digest != ir.Hash{}}
	switch sent := c.sent.getValue(id); {
	case query.isExplicit:
		query.digest = digest.String()
	case sent.isReused:
		err = ir.Errorf(ir.CodeInvalidArgument,
			"the source was rolled back and gave the ID %s to two messages of this client; name one by its digest",
			text)
	case sent.digest != ir.Hash{}:
		query.digest = sent.digest.String()
	}
	return query, err
}

// readSource returns the source's status of the message, and fails if the source has another one.
func (c *Client) readSource(ctx context.Context, query messageQuery) (*hopgatev1.SourceStatus, error) {
	hedge, request := c.selectClockHedge(&c.hedges.sourceStatus), &hopgatev1.GetSourceStatusRequest{Id: query.text}
	sent := c.sent.getValue(query.id)
	age := time.Since(sent.confirmedAt)
	response, err := readForStatus(ctx, c, query.id.Source, hedge, service.GetSourceStatus, request)
	switch source := response.GetStatus(); {
	case err != nil:
		return nil, err
	case source.Digest == "" && query.isExplicit:
		return nil, ir.Errorf(ir.CodePruned,
			"the source has pruned the digest of %s, and the destination does not confirm it; ask by ID, or an archive",
			query.text)
	case source.Digest == "" && query.digest == sent.digest.String() &&
		source.MaxAgeMs > 0 && uint64(age.Milliseconds()) > source.MaxAgeMs:
		return nil, ir.Errorf(ir.CodeOutcomeUnknown, "the source saved its message %s after this client's send was "+
			"confirmed, so it has lost that one in a rollback; ask an archive", query.text)
	case source.Digest == "" && query.digest != "":
		// Only a rollback gives the ID to another message of the source, and a detected one ends in a restore.
		isAmbiguous, err := c.precedesRestore(ctx, query.id)
		if isAmbiguous {
			err = ir.Errorf(ir.CodeOutcomeUnknown, "the source was restored and has pruned the digest of %s, "+
				"so its verdict may be that of another message; ask an archive", query.text)
		}
		if err != nil {
			return nil, err
		}
		return source, nil
	case source.Digest != "" && query.digest != "" && source.Digest != query.digest:
		return nil, ir.Errorf(ir.CodeUnknownMessage, "the source's message %s has the digest %s, expected %s",
			query.text, source.Digest, query.digest)
	default:
		return source, nil
	}
}

// readDestination returns the destination's status of the message, or without query.digest of whichever
// message it has under the ID.
func (c *Client) readDestination(
	ctx context.Context, query messageQuery,
) (*hopgatev1.GetDestinationStatusResponse, error) {
	request := &hopgatev1.GetDestinationStatusRequest{Id: query.text, Digest: query.digest}
	return readForStatus(ctx, c, query.id.Destination, &c.hedges.destinationStatus, service.GetDestinationStatus,
		request)
}

// hasDecided reports whether destination is the outcome of the message with query.digest.
func (query messageQuery) hasDecided(destination *hopgatev1.GetDestinationStatusResponse) bool {
	return query.digest != "" && destination.GetDigest() == query.digest && destination.Verdict != ""
}

// newUnconfirmedError says why a query without a digest has no answer while the source is unreachable.
func (c *Client) newUnconfirmedError(query messageQuery, destination *hopgatev1.GetDestinationStatusResponse) error {
	current := c.Registry()
	sourceName, destinationName := current.GetLedgerName(query.id.Source), current.GetLedgerName(query.id.Destination)
	if destination.GetVerdict() == ir.VerdictUnknown.String() {
		return ir.Errorf(ir.CodeUnavailable, "%s can no longer tell whether %s executed, and the source %s "+
			"does not answer; `hopgate health` shows why", destinationName, query.text, sourceName)
	}
	if destination.GetDigest() == "" {
		return ir.Errorf(ir.CodeUnavailable, "%s has no outcome of %s, and the source %s does not answer, "+
			"so it is unknown whether the message was saved; `hopgate health` shows why",
			destinationName, query.text, sourceName)
	}
	return ir.Errorf(ir.CodeUnavailable, "%s has a message %s with the digest %s, and the source %s does not answer, "+
		"so it is unknown whether it saved that one; ask with the digest that the send returned",
		destinationName, query.text, destination.Digest, sourceName)
}

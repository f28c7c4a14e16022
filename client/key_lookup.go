package client

import (
	"cmp"
	"context"
	"fmt"
	"unicode/utf8"

	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
)

// FindMessagesByKey returns the messages that the write with an idempotency key saved on the ledger called source: one
// for a send, and any number for a call. sender is the client that used the key, or empty for this one. It never writes.
//
// If the write was refused, it fails with that refusal's code. If the ledger has no record of the key, it fails with
// ir.CodeUnknownMessage, with ir.CodePruned for an expired generated key, or with ir.CodeOutcomeUnknown if a restore
// may have lost the write. A write that is in flight can still become final afterwards.
func (c *Client) FindMessagesByKey(ctx context.Context, source, sender, key string) ([]ir.MessageID, error) {
	request := &hopgatev1.GetKeyResultRequest{Sender: cmp.Or(sender, c.Name()), Key: key}
	if !utf8.ValidString(request.Sender) || !utf8.ValidString(key) {
		return nil, ir.Errorf(ir.CodeInvalidArgument, "sender %.80q and key %.80q must be UTF-8", request.Sender, key)
	}
	response, err := readByName(ctx, c, source, service.GetKeyResult, request)
	if err != nil {
		return nil, err
	}
	var ids []ir.MessageID
	var refusal *hopgatev1.Error
	for _, result := range response.Results {
		refusal = cmp.Or(refusal, result.Error)
		for _, text := range result.Sent {
			id, err := c.ParseMessageID(ctx, text)
			if err != nil {
				return nil, err
			}
			ids = append(ids, id)
		}
	}
	if len(ids) == 0 && refusal != nil {
		return nil, fmt.Errorf("the write with the key %.80q was refused: %w", key, decodeError(refusal).cause)
	}
	return ids, nil
}

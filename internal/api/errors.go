package api

import (
	"cmp"
	"strings"

	"connectrpc.com/connect"

	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
)

var (
	errRecovering = ir.Errorf(ir.CodeUnavailable, "the replica is recovering; use another one")
	errStopped    = ir.Errorf(ir.CodeUnavailable, "the replica is stopping or reloading its state; use another one")
	errTimeout    = ir.Errorf(ir.CodeUnavailable, "the request ended before the replica answered")
)

// rpcCodes maps to the closest gRPC code. Every other ir.Code is a failed precondition.
var rpcCodes = map[ir.Code]connect.Code{
	ir.CodeMalformed:           connect.CodeInvalidArgument,
	ir.CodeInvalidArgument:     connect.CodeInvalidArgument,
	ir.CodeTooLarge:            connect.CodeInvalidArgument,
	ir.CodeUnauthorized:        connect.CodePermissionDenied,
	ir.CodeUnknownLedger:       connect.CodeNotFound,
	ir.CodeUnknownLink:         connect.CodeNotFound,
	ir.CodeUnknownApplication:  connect.CodeNotFound,
	ir.CodeUnknownMessage:      connect.CodeNotFound,
	ir.CodePruned:              connect.CodeOutOfRange,
	ir.CodeCursorAhead:         connect.CodeOutOfRange,
	ir.CodeIdempotencyConflict: connect.CodeAlreadyExists,
	ir.CodeRateLimited:         connect.CodeResourceExhausted,
	ir.CodeOverloaded:          connect.CodeResourceExhausted,
	ir.CodeBacklogFull:         connect.CodeResourceExhausted,
	ir.CodeNotLeader:           connect.CodeUnavailable,
	ir.CodeUnavailable:         connect.CodeUnavailable,
	ir.CodeInternal:            connect.CodeInternal,
}

// toValidText makes text fit a protobuf string, which must be UTF-8.
func toValidText(text string) string { return strings.ToValidUTF8(text, "\uFFFD") }

// maxDetailSize bounds an error's text, which may quote a request and has no reservation.
const maxDetailSize = 1024

// truncateDetail omits the middle of a long text, because the reason often follows the quoted value.
func truncateDetail(text string) string {
	const ellipsis, suffixSize = "...", maxDetailSize / 4
	if text = toValidText(text); len(text) <= maxDetailSize {
		return text
	}
	return strings.ToValidUTF8(text[:maxDetailSize-suffixSize-len(ellipsis)]+ellipsis+text[len(text)-suffixSize:], "")
}

// convertError returns nil for nil. leader is kept only with ir.CodeNotLeader.
func convertError(err *ir.Error, leader string) *hopgatev1.Error {
	if err == nil {
		return nil
	}
	if err.Code != ir.CodeNotLeader {
		leader = ""
	}
	converted := &hopgatev1.Error{
		Code: string(err.Code), Hop: uint32(err.Hop), Detail: truncateDetail(err.Detail), Leader: leader,
		RetryAfterMs: uint32(min(err.RetryAfter, ir.Hour)), RetryRate: err.RetryRate,
	}
	if scope := err.RetryScope; scope != nil {
		converted.RetryQueue, converted.RetryDestinations = scope.Queue, scope.Destinations
	}
	return converted
}

func toRPCError(err *ir.Error) error { return toRedirectingError(err, "") }

// toRedirectingError returns the RPC error for err, with a hopgatev1.Error as its detail.
func toRedirectingError(err *ir.Error, leader string) error {
	converted := convertError(err, leader)
	rpcErr := connect.NewError(cmp.Or(rpcCodes[err.Code], connect.CodeFailedPrecondition), &ir.Error{
		Code:   err.Code,
		Hop:    err.Hop,
		Detail: converted.Detail,
	})
	if detail, detailErr := connect.NewErrorDetail(converted); detailErr == nil {
		rpcErr.AddDetail(detail)
	}
	return rpcErr
}

package prepare

import (
	"github.com/fallowmere/hopgate/internal/gateway/streamrules"
	"github.com/fallowmere/hopgate/ir"
)

// IsLogged reports whether the refusal of a transaction concerns evidence or authority. Delays,
// a client's mistakes and the harmless repeats of racing agents only go to the submitter.
func IsLogged(transaction ir.Transaction, err *ir.Error) bool {
	if err.Code == ir.CodeRolledBack {
		return false
	}
	switch transaction.(type) {
	case *ir.ClientTransaction:
		return err.Code == ir.CodeUnauthorized || err.Code == ir.CodeInvalidSignature
	case *ir.Delivery:
		return err.Code != ir.CodePaused && err.Code != ir.CodeRateLimited && err.Code != ir.CodeOverloaded
	}
	return err.Code != ir.CodeDuplicateBatch && err.Code != ir.CodePaused
}

// GetLink returns the link that a transaction names, or 0.
func GetLink(transaction ir.Transaction) ir.LinkID {
	switch transaction := transaction.(type) {
	case *ir.Delivery:
		return transaction.Link
	case *ir.CursorTransaction:
		return transaction.Cursor.Link
	case *ir.SkipTransaction:
		return transaction.Start.Link
	case *ir.ProtocolTransaction:
		return transaction.Link
	}
	return 0
}

// DescribeRefusal returns the log entry for a refused transaction. A delivery is described by the
// identity that its first packet claims.
func DescribeRefusal(transaction ir.Transaction, err *ir.Error) ir.Refusal {
	refusal := ir.Refusal{Err: *err, Link: GetLink(transaction), Count: 1}
	if delivery, ok := transaction.(*ir.Delivery); ok {
		if bundle, decodeErr := delivery.DecodeRawBody(); decodeErr == nil && len(bundle.Packets) > 0 {
			first := &bundle.Packets[0]
			refusal.ID = streamrules.ReadClaimedID(first.Header)
			if err.Hop == 0 {
				refusal.Err.Hop = min(len(first.HopIndices)+1, ir.MaxHops)
			}
		}
	}
	return refusal
}

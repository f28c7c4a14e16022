package gateway

import "github.com/fallowmere/hopgate/ir"

// maxKeyTimeDelay is how far ahead a creation time may be for a refusal that the SDKs retry. It is half of their
// default request timeout.
const maxKeyTimeDelay = 10 * ir.Second

// checkKeyTime refuses a producer's first transaction until now has reached its KeyCreatedAt. No lost block then has
// one that is dated after the restore, on which checkUnknownKey relies.
func checkKeyTime(transaction *ir.ClientTransaction, now ir.Time) *ir.Error {
	if transaction.Sequence != 1 || transaction.KeyCreatedAt <= now {
		return nil
	}
	code := ir.CodeRateLimited
	if transaction.KeyCreatedAt > now.Add(maxKeyTimeDelay) {
		code = ir.CodeInvalidArgument
	}
	return ir.Errorf(code, "key_created_at %d is %d ms after the ledger's time; check the client's clock",
		transaction.KeyCreatedAt, transaction.KeyCreatedAt.Sub(now))
}

package producers

import (
	"slices"

	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/ir"
)

// Every process needs a new producer, even to repeat saved keys, to cancel or to commit a cursor. From rules version 5 on,
// new keys therefore leave the end of a client's shares unused.

// reserveDivisor divides a limit into the size of one reserve.
const reserveDivisor = 2048

// The numbers of reserves that a new producer must leave unused.
const (
	keyReserveCount = 2
	// The transaction of a generated key looks like the first one of any other producer.
	possibleKeyReserveCount = 1
)

// getReserveCount returns the number of reserves that the producer of transaction must leave unused if it is new.
func getReserveCount(transaction *ir.ClientTransaction) uint64 {
	switch {
	case transaction.HasEarlierKey:
		return keyReserveCount
	case !transaction.Producer.IsResending() && slices.ContainsFunc(transaction.Operations, acceptsOwnKey):
		return possibleKeyReserveCount
	}
	return 0
}

// acceptsOwnKey reports whether the SDKs may submit operation as the transaction of an idempotency key.
func acceptsOwnKey(operation ir.Operation) bool {
	switch operation := operation.(type) {
	case *ir.Send:
		return operation.Key == nil
	case *ir.Call:
		return operation.Application != inbox.Name
	}
	return false
}

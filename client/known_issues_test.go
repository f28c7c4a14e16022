package client_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/ir"
)

// The first process ends while the network delays its transaction. Nothing tells the second one or the ledger of m1.
func TestKnownIssueSecondProcessOvertakesAMessageWithoutAKey(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		var delayed *ir.ClientTransaction
		ledger, first := startFakeLedgerWithTimeout(t, time.Minute, func(transaction *ir.ClientTransaction) fault {
			if getFirstPayload(transaction) != "m1" || transaction == delayed {
				return fault{}
			}
			delayed = transaction
			cancel()
			return fault{drop: true, silence: true}
		})
		second := first.Clone()
		defer second.Close()
		_, err := first.Send(ctx, "A", newOrderedMessage("m1", ""))
		expectUnknownFate(t, err)
		first.Close()
		_, err = second.Send(t.Context(), "A", newOrderedMessage("m2", ""))
		mustSucceed(t, err)
		ledger.apply(delayed)
		knownissue.Expect(t, slices.Equal(ledger.getPayloads(), []string{"m2", "m1"}), "m2 is saved before m1")
	})
}

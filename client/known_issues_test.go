package client_test

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/client"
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

func TestKnownIssueWaitingKeyedCallsHoldThoseOfOtherApplications(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		_, sdk := startFakeLedgerWithTimeout(t, time.Minute, func(transaction *ir.ClientTransaction) fault {
			if transaction.Operations[0].(*ir.Call).Application == "lending" {
				return fault{refusal: ir.CodeRateLimited, retryAfterMs: 10_000}
			}
			return fault{}
		})
		for index := range 8 {
			call := client.Call{Application: "lending", Input: make([]byte, ir.MaxPayloadSize-1024), IdempotencyKey: strconv.Itoa(index)}
			go func() { _, _ = sdk.Call(t.Context(), "A", call) }() // It waits until the test ends.
		}
		time.Sleep(time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := sdk.Call(ctx, "A", client.Call{Application: "governance", IdempotencyKey: "vote"})
		knownissue.Expect(t, errors.Is(err, context.DeadlineExceeded), "a keyed call of governance waits behind those of lending")
	})
}

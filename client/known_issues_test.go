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

// The calls with an input wait for a link. They fill the client's common bound and their application's reserve.
func TestKnownIssueWaitingKeyedCallsHoldThoseOfTheirApplication(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		_, sdk := startFakeLedgerWithTimeout(t, time.Minute, func(transaction *ir.ClientTransaction) fault {
			if len(transaction.Operations[0].(*ir.Call).Input) > 0 {
				return fault{refusal: ir.CodeRateLimited, retryAfterMs: 10_000}
			}
			return fault{}
		})
		callWithoutInput := func(key string) error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			_, err := sdk.Call(ctx, "A", client.Call{Application: "lending", IdempotencyKey: key})
			return err
		}
		if err := callWithoutInput("before"); err != nil {
			t.Fatalf("a call before the waiting ones returned %v, expected no error", err)
		}
		for index := range 800 {
			call := client.Call{Application: "lending", Input: []byte("borrow"), IdempotencyKey: strconv.Itoa(index)}
			go func() { _, _ = sdk.Call(t.Context(), "A", call) }() // It waits until the test ends.
		}
		time.Sleep(time.Second)
		err := callWithoutInput("after")
		knownissue.Expect(t, errors.Is(err, context.DeadlineExceeded), "a keyed call that needs no link waits behind those that do")
	})
}

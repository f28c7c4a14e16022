package client_test

import (
	"bytes"
	"context"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/ir"
)

func TestInboxCallDoesNotWaitBehindARateLimitedCall(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		_, sdk := startFakeLedger(t, func(transaction *ir.ClientTransaction) fault {
			if call, isCall := transaction.Operations[0].(*ir.Call); isCall && call.Application == "lending" {
				return fault{refusal: ir.CodeRateLimited, retryAfterMs: 1000}
			}
			return fault{}
		})
		go func() { _, _ = sdk.Call(t.Context(), "A", client.Call{Application: "lending"}) }() // It waits until the test ends.
		time.Sleep(5 * time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if err := sdk.CommitInbox(ctx, "A", 1); err != nil {
			t.Errorf("CommitInbox returned %v, expected no error", err)
		}
		if _, err := sdk.Call(ctx, "A", client.Call{Application: "governance"}); err != nil {
			t.Errorf("the call of another application returned %v, expected no error", err)
		}
	})
}

func TestWaitingKeyedCallsHoldNoneOfAnotherApplication(t *testing.T) {
	for callCount, inputSize := range map[int]int{8: ir.MaxPayloadSize - 1024, 800: 0} {
		runInVirtualTime(t, func(t *testing.T) {
			_, sdk := startFakeLedgerWithTimeout(t, time.Minute, func(transaction *ir.ClientTransaction) fault {
				if transaction.Operations[0].(*ir.Call).Application == "lending" {
					return fault{refusal: ir.CodeRateLimited, retryAfterMs: 10_000}
				}
				return fault{}
			})
			for index := range callCount {
				call := client.Call{Application: "lending", Input: make([]byte, inputSize), IdempotencyKey: strconv.Itoa(index)}
				go func() { _, _ = sdk.Call(t.Context(), "A", call) }() // It waits until the test ends.
			}
			time.Sleep(time.Second)
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			var calls sync.WaitGroup
			for index, size := range append(make([]int, 40), ir.MaxResultSize) { // These exceed the reserve.
				calls.Go(func() {
					call := client.Call{Application: "governance", Input: make([]byte, size), IdempotencyKey: "vote-" + strconv.Itoa(index)}
					if _, err := sdk.Call(ctx, "A", call); err != nil {
						t.Errorf("a call of governance behind %d of lending returned %v, expected no error", callCount, err)
					}
				})
			}
			calls.Wait()
		})
	}
}

func TestCallFailsOnlyIfItExceedsTheBudgetAlone(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const callCount, maxCallBytes = 200, 100
		ledger, sdk := startFakeLedger(t, func(*ir.ClientTransaction) fault { return fault{maxCallBytes: maxCallBytes} })
		var calls sync.WaitGroup
		for index := range callCount {
			calls.Go(func() {
				input := make([]byte, index+1)
				result, err := sdk.Call(t.Context(), "A", client.Call{Application: "governance", Input: input})
				if len(input) > maxCallBytes && ir.GetCode(err) != ir.CodeTooLarge || len(input) <= maxCallBytes && !bytes.Equal(result.Output, input) {
					t.Errorf("a call of %d bytes has an output of %d bytes and the error %v", len(input), len(result.Output), err)
				}
			})
		}
		if calls.Wait(); ledger.callCount.Load() != maxCallBytes {
			t.Errorf("%d calls have run, expected %d", ledger.callCount.Load(), maxCallBytes)
		}
	})
}

package client_test

import (
	"context"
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
	})
}

package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/ir"
)

// sendUnderFaults sends one message whose transmissions get faults, and returns its error.
func sendUnderFaults(t *testing.T, options client.ProducerOptions, faults ...fault) error {
	t.Helper()
	t.Parallel()
	ledger, sdk := startFakeLedgerWithTimeout(t, time.Minute, func(*ir.ClientTransaction) (next fault) {
		if len(faults) > 0 {
			next, faults = faults[0], faults[1:]
		}
		return next
	})
	results := sendNumbers(t, newProducer(t, sdk, options), 1)
	checkResults(t, results, ledger.getPayloads())
	return results[0].err
}

func TestStallAfterARefusalLeavesAnAdmittedRepeatUnknown(t *testing.T) {
	err := sendUnderFaults(t, client.ProducerOptions{StallTimeout: 2 * time.Second},
		fault{refusal: ir.CodeOverloaded, retryAfterMs: 10}, fault{staysPending: true})
	if !errors.Is(err, client.ErrUnknownFate) {
		t.Fatalf("the error is %v, expected an unknown fate", err)
	}
}

func TestRefuseWhenOverloadedKeepsAcceptedMessages(t *testing.T) {
	refusal := fault{refusal: ir.CodeOverloaded, retryAfterMs: 1100}
	if err := sendUnderFaults(t, client.ProducerOptions{RefuseWhenOverloaded: true}, refusal); err != nil {
		t.Fatal(err)
	}
}

func TestWaitBehindOwnSavedMessagesIsNoStall(t *testing.T) {
	err := sendUnderFaults(t, client.ProducerOptions{StallTimeout: time.Second},
		fault{refusal: ir.CodeOverloaded, retryAfterMs: uint32(ir.QueuedRetryAfter)},
		fault{refusal: ir.CodeOverloaded, retryAfterMs: 2000})
	if err != nil {
		t.Fatal(err)
	}
}

func TestRefusedSendHoldsNoOtherOperation(t *testing.T) {
	refused, reportRefusal := context.WithCancel(t.Context())
	defer reportRefusal()
	_, sdk := startFakeLedger(t, func(transaction *ir.ClientTransaction) fault {
		if _, isSend := transaction.Operations[0].(*ir.Send); !isSend {
			return fault{}
		}
		reportRefusal()
		return fault{refusal: ir.CodeOverloaded, retryAfterMs: 200}
	})
	go func() { _, _ = sdk.Send(t.Context(), "A", client.Message{Destination: "B"}) }() // It ends with the test.
	<-refused.Done()
	if err := sdk.CommitArchive(t.Context(), "A", 1); err != nil {
		t.Fatal(err)
	}
}
